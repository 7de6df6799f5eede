# An unreadable `owner` or `IDENTITY` file ends every start

**Who found it.** A model-labelled tester of the fixes to storage.

**How it showed.** With one bad sector in `log/owner`, `store/owner` or `store/IDENTITY`, the node exited at every start.

**Cause.** `check_data_owner` fails on any unreadable copy, and RocksDB reports a failed read of `IDENTITY` to no listener. The `owner` files are also the probes that tell a bad sector from an outage of the disk.

**Open.** No fix has been tried yet. An unreadable `owner` cannot simply be ignored: it may be the only sign that the volume is another node's.

**Test.** `test_node_starts_although_an_owner_file_is_unreadable` is expected to fail.

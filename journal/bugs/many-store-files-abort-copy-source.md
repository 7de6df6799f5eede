# A store of about 230,000 files cannot be copied

**Status.** Open. The script still showed it on a build of 0.5.0.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** The script adds 230,000 empty filter parts to the primary's store, and wipes a standby. The source
aborted on a message of 8,740,555 bytes. The files stand in for partitions, which are never merged. So the failure was
shown, and the way to it only calculated: about 27 days at 2,000 UUIDv7 transfers/s with an archive, or 60 days at the
peak rate without one.

**Cause, inferred.** `CheckpointSet::create_files` lists every file in one manifest, at about 36 bytes each, and a
message holds at most 8 MiB.

**Partial fix.** `PeerNetwork::send_copy_reply` now answers with an error, so the source no longer aborts. The
checkpoint still cannot be copied. The script's verdict was extended to count that error as the bug.

**Where else to look.** `sitelog backup` uses the same reply. `payload_storage = "blob"` and a very large id filter add
files too. `load_partition_index` sorts all partitions at each flush.

**Test.** [Its script](../../tests/reproductions/limits/many-store-files-abort-copy-source.py), which `test_open_bug`
runs as an expected failure.

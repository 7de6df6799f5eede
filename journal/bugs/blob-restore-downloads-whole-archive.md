# With `payload_storage = "blob"`, a restore wrote the whole archive to the disk

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** From a checkpoint that was taken during a fill, `log/` reached 65 MiB where a node kept 7 MiB.

**Cause.** An earlier fix took the end of the archived log from a field of the store that only the `log` mode fills.

**Fix.** It comes from the checkpoint's trim record.

**Test.** `test_blob_restore_from_the_checkpoint_of_a_fill_downloads_no_old_log`.

**Cost.** None.

# One `sitelog backup` aborted every node if a checkpoint's sync failed

- **Found by** a model-labelled review, and reproduced by a model-labelled tester.
- **Showed** when `fsync` failed under `checkpoints/`: the command tried each member, and each aborted. A failed sync of the id filter, or of the backup's own output, also aborted.
- **Cause.** The functions with the obvious names, `File::sync` and `sync_directory`, aborted on failure. So did every file that RocksDB wrote.
- **Fix.** They return the error. The log calls `sync_or_abort` and `sync_directory_or_abort`, and RocksDB aborts only for the live store. See [the decision](../decisions/fatal-errors.md).
- **Cost.** None.
- **Test.** `test_failed_sync_of_an_expendable_file_ends_no_node`. The simulator's failed syncs now reach the error paths of copies and of the state file.

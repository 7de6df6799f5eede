# A damaged `progress` file made a node discard its log

- **Found by** a model-labelled review, and reproduced by a model-labelled tester.
- **Showed.** A node crashed before it installed a replacement store, `store/` was removed, and a byte of `rebuilt/progress` was flipped. The node then replaced its log by the empty one of the copy.
- **Cause.** An unreadable file counted as an empty one, which meant "replace the log too", and without an old store the check of the copy was skipped.
- **Fix.** Every step of an installation is preceded by the check, and every error of a `stat` ends it. An abandoned installation moves the old store back. The same [pattern](../decisions/deletion-needs-evidence.md#an-error-is-never-absent) was removed everywhere.
- **Test.** `DamagedProgressFileKeepsTheLog`, `ReplacementWithoutItsStoreKeepsTheLog`, `CrashAndDamagedProgressFileLeaveTheOldOrTheNewData` and `test_ignored_errors.py`.
- **Cost.** After a crash during an installation, the start scans the log from the position of the store.

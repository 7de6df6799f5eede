# The documented restore failed on a new host

**Found by** a model-labelled tester of the runbooks.

**Symptom.** Step 2 of the restore failed with "Permission denied" for `/var/lib/sitelog`.

**Cause.** Only the node's unit created that directory and gave it to the service's user, and no unit has run at that step.

**Fix.** The package creates it. That cannot cover a disk that is mounted later, so step 2 also runs `install -d`.

**Cost.** None.

**Tests.** `test_documented_restore_works_on_a_new_data_disk` in `tests/integration/backup/test_backup_guarantees.py`. It needs root, and does not run the package's script.

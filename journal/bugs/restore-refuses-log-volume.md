# `restore` refused a host whose `log/` is an empty volume

- **Found by** a model-labelled tester of the operator's tools.
- **Showed** in plain use, as `the data directory is not empty: it has log`.
- **Cause.** The check allowed no `log/` or `store/` at all. The cleanup after a failure would also have removed the link, or failed on a mount point.
- **Fix.** Each may exist if it is empty but for `lost+found`. A failed restore empties it and leaves it in place.
- **Cost.** None.
- **Test.** `test_backup_and_restore_accept_new_volumes`.

# `backup --to` refused a new ext4 volume

- **Found by** a model-labelled tester of the operator's tools.
- **Showed** in plain use, as `is neither empty nor a backup directory`.
- **Cause.** `lost+found` counted as content.
- **Fix.** `backup` and `restore` list a directory through one function, which omits that name.
- **Cost.** None.
- **Test.** `test_backup_and_restore_accept_new_volumes`.

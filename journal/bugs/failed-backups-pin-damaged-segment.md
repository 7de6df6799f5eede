# Failed backups kept the damaged segment that made them fail

- **Found by** a model-labelled tester of the operator's tools.
- **Showed** as 7 of 7 failed repeats over 100 s, while the source trimmed no log. Every member had the same damaged frame, whose payloads were already in blob files.
- **Cause.** Only a successful backup released its checkpoint. An abandoned one pins the log for 60 s, and each repeat renewed that.
- **Fix.** A failed backup releases the checkpoint on each source that it used. A repeat takes a new checkpoint in any case.
- **Cost.** Up to a probe's timeout for each source that does not answer. A backup that is killed still leaves its checkpoint for 60 s.
- **Test.** `test_failed_backup_releases_its_checkpoint`.

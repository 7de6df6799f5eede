# Reports counted a standby with a corrupt store as a spare

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** `member can-stop dr1` said yes while dr2 waited to reset. Writes then stopped.

**Cause.** No report but the node table read `store_corruption`.

**Fix.** `can-stop`, the margins of `status` and the check of site copies leave such a standby out. `doctor` fails for a corrupt store or a damaged log.
The standby also [postpones a reset that would stop writes](both-remote-nodes-reset-together.md).

**Rejected.** Treating it as a disk fault in `AckForecast` would make the monitor refuse the `switchover` and the `member add` that end such a wait.

**Cost.** None.

**Test.** `test_only_remote_copy_is_kept_and_is_not_counted_as_a_spare`.

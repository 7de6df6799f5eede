# A start without the log volumes left every node suspect

**Who found it.** A model-labelled tester of the fixes to storage.

**How it showed.** Every node started once with an empty `log/`. None reset, but after the intact volumes were mounted all stayed suspect, and only a forced promotion was left.

**Cause.** `NodeStorage::open` saves the suspicion before the reset guard has decided anything, and nothing withdraws it.

**Open.** No fix has been tried yet. Saving it only at the reset is the likely fix. It needs an argument that a waiting node's log and store cannot change meanwhile, so that the damage is found again.

**Test.** `test_cluster_recovers_after_a_start_without_the_log_volumes` is expected to fail.

# A node whose store could not be written looked healthy

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** The volume of `store/` had bytes but no inodes. The node passed `/health`, had no remark in `status`, and was accepted for a switchover. Writes then stopped for 10 s.

**Cause.** The disk fault was derived from the free bytes and the log's flushes. Nothing reported the result of the store's writes.

**Fix.** The disk counts as full from a failed checkpoint or background write until a later one succeeds, or the store is reopened. A corrupt store is exempt, because a full disk would pause its replacement.

**Test.** `test_store_resumes_after_a_failed_flush` now requires the fault in `status`.

**Cost.** Such a node stops acknowledging at once, instead of when its tail is full.

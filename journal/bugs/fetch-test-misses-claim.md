# A failover test missed a claim that lasted 1.3 s

**Who found it.** A run of the cluster tests at a load average of 270.

**How it showed.** `test_recovery_survives_failure_at_each_step[fetch-candidate]` waited 30 s for a claim, although the failover had succeeded.

**Cause.** The test was wrong. It polled `status` for a state that the product ends by itself: the recovery gave up the unconfirmed 6 MB after 1.3 s instead of copying them.

**Fix.** It waits until the fence epoch exceeds the old epoch, which stays true. Its faults and assertions are unchanged.

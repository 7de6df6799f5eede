# Tests changed for fast failovers

A new cluster now replaces a primary that is silent for 0.3 s. See the [decision](../decisions/failure-detection.md).

| Old test | Why it changed | Replacement |
|---|---|---|
| Every test on real processes, through `Cluster.start_cluster`, and `test_descriptor_limit.py` | Many clusters share one machine, and a needless failover would make them flaky | They get a `silence_timeout` equal to their `failure_timeout`, which is the old behavior. No assertion changed |
| Every test on `StandardClusterTest` | Many expect no failover in a short pause | The same setting, and no assertion changed. `fast_failover_test.cpp` and the odd random seeds use the default |
| `test_short_pause_causes_no_failover` | Unchanged, with 5 s | It gains `test_short_pause_causes_one_failover_with_the_default_timeout`: exactly one new epoch, and every confirmed transfer is verified |
| The black-box probe `brief_pause`: a pause of 2 to 3 s starts no epoch | The black-box check runs with the default | It expects exactly one new epoch if the timeout in force is under 2 s and the rule can be met without the primary, and otherwise none. It reads that timeout from `status`; the simulator checks the backoff independently |
| `RestartedStandbysThatConnectSlowlyCauseNoFailover`, which was new | It failed with one seed. The simulator delivered a heartbeat that was in flight to the restarted processes, which TCP cannot do. They had then heard the primary, and their votes were right | It waits 20 ms before it starts them. The mutation `vote_before_first_contact` still makes it fail |
| `StallsThatFollowTheRoleCauseThreeFastFailovers`, before its first commit | It allowed one replacement of a slow primary, but that detector's documented backoff allows four | It expects exactly three fast failovers, and no other kind than those two |

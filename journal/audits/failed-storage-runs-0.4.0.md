# Storage tests that failed once in 0.4.0

One run of `tests/integration/storage` and two failover files, at a load average of 130 to 190 on 32 cores: 171 of 176 passed. The last three tests were not changed.

| Test | Failure | Cause |
|---|---|---|
| Two cases with an unreadable segment | The recovery's wait never showed | **Fixed:** [a repair did not end](../decisions/repair-in-place.md). One case then showed [another bug](../bugs/repair-keeps-bound-of-unreadable-segment.md) |
| `test_rebuild_does_not_copy_the_damage_of_its_source[settings0-damage_segment]` | `dr1` never noticed its damage, so the copy's payloads were not checked | **Unproved.** No node logged damage, so another member probably supplied that segment. It passed in the next run |
| `test_copy_omits_log_that_a_failover_then_voids` | The write to void was never logged | **Unproved.** The primary froze 0.4 s after it lost the paused `dr1` as a successor, probably before the test sent the write. Not repeated |
| `test_sixteen_nodes_in_four_sites` | The wiped etcd member could not be replaced | Another etcd member did not answer, and the monitors logged etcd timeouts too. It had failed in an earlier run as well. Not repeated |

# A monitor whose host had ever been suspended started no failover

**Found by** a model-labelled tester of the [fix for suspended monitors](suspended-monitor-trusts-old-observation.md). No release has it.

**Symptom.** With `CLOCK_BOOTTIME` 60 s ahead of `CLOCK_MONOTONIC`, the active monitor reached no node and kept its lease. No write succeeded for 45 s after the primary's crash.

**Cause.** Messages reached the state machine with the time of one clock, and other events with that of the other. Each alternation counted as a pause, and each status was stamped in the past.

**Fix.** `ClockedMonitor` owns the state machine and the only reader of `CLOCK_BOOTTIME`, which is private. The process can call only `const` functions directly, and none of those takes or returns a time.
Its other timers (lease, watchdog, etcd calls, discovery, transport) use `CLOCK_MONOTONIC`, and compare it only with itself.

**Cost.** None.

**Test.** `test_monitors_fail_over_after_an_earlier_suspension`.

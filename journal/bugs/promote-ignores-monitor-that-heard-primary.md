# A forced promotion ignored a monitor that had just heard the paused primary

**Found by** a model-labelled tester of the fixes to the operator's tools.

**Symptom.** The running nodes beyond a partition paused for 3.9 s. The command reached monitor1, which had heard them 2 s earlier, but promoted dr2 and reported a loss of 0 B. main1 resumed and confirmed a transfer that was then lost.

**Cause.** `observe_nodes` dropped each monitor's entries for the nodes that it does not reach, with their silence and last commit LSN.

**Fix.** The operation carries them as `unreachable_nodes`. The monitor refuses until each has been silent for `failure_timeout` there too, and the reported loss includes their commit LSNs.

**Cost.** One field in `Operation`. A promotion can wait up to `failure_timeout` longer, as the runbook already said.

**Test.** `ForcedPromotionTest.WaitsUntilNoMonitorHasHeardThePrimaryWithinFailureTimeout`; `test_reported_loss_includes_commits_that_only_a_partitioned_monitor_saw`.

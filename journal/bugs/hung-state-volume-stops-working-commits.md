# A hung state volume stopped commits that do not need it

**Who found it.** A model-labelled tester of [the probe of the state volume](hung-state-volume-is-unnoticed.md).

**How it showed.** Syncs in the data directories of both dr nodes hung, while `log/` and `store/` worked. Writes stopped until the hang ended. So they did for a hang on the primary without monitors.

**Cause.** The probe's stall was part of `is_flush_stalled`, which sets the fault flag of acknowledgements and the primary's write refusal.

**Fix.** The stall appears only in the node's status, which `status`, `can-stop`, the checks of operations and the recovery read. Commits ignore it.

**Cost.** Such a primary is no longer replaced at once. As before the probe, a node that has to save `state` during the hang, as for a change of the voters, blocks and counts as failed. `/health` fails on such a node although it commits.

**Tests.** `test_commits_continue_while_state_volumes_hang`, `ProbeStallTest.StateVolumeIsStalledAfterFiveSecondsDespiteFlushes`. The simulator does not model this probe.

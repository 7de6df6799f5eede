# The switchover from a corrupt primary chose that primary again, every 10 s

**Who found it.** A model-labelled tester of the monitor's fixes, in [an earlier fix](corrupt-primary-keeps-role.md).

**How it showed.** Each disk call of the intact standbys took 150 ms. The monitor started a new epoch every 10 s, each with the corrupt node as the primary, and each interrupted writes.

**Cause.** The old primary saved the fence first, and its report alone is a quorum. After 300 ms the recovery stopped waiting for the others. The new epoch restarted the corruption timer, with no backoff.

**Fix.** A plan that chooses the primary that it should replace waits 2 s for the reports of reachable nodes. That also covers a slow primary and one that cannot commit. If the corrupt node is chosen anyway, the next attempt follows after 60 s.

**Rejected.** Naming the new primary in the operation would keep the cluster fenced if that node failed, because only an operator's request is dropped when it stalls.

**Cost.** If the standbys stall just as such a replacement starts, writes stop for up to 2 s instead of 0.3 s before the old primary continues. [A later fix](fence-save-ends-wait-for-reports.md) covers slower standbys.

**Tests.** `CorruptCandidateTest.SwitchoverWaitsForSlowReports` and `FailedSwitchoverIsRepeatedAfterABackoff`.

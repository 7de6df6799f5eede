# A switchover to a lagging standby stopped writes for 20 s

**Who found it.** A model-labelled tester of the operator's commands.

**How it showed.** The target trailed by 110 MiB on a 20 Mbit/s link. The cluster stayed fenced for 20 s, and the command then blamed a healthy etcd.

**Cause.** The check allowed `max_voter_lag` of missing log at any rate. Only a copy without progress ended a request. After 20 s, any etcd call in flight counted as an
unanswered one, which also ended every long forced promotion.

**Fix.** A target, or a standby that the new rule needs, may lack only one window of log, or what was committed in the last second. A request whose copy still takes 4 s is
dropped if writes can resume without it. etcd is blamed only after 20 s without an answer. A forced promotion runs while its copy progresses, and the command waits while the monitor answers.

**Cost.** A switchover to a standby that trails by more than `window_bytes` must be repeated later.

**Tests.** `OperationTest.SwitchoverToALaggingStandbyIsRefused`, `SwitchoverThatCopiesSlowlyIsDroppedAndWritesResume` and
`ForcedPromotionOutlastsTheOperationTimeoutWhileItsCopyProgresses`.

# A switchover from a host with a slow interface stopped writes for 114 s

**Who found it.** A model-labelled tester of 0.3.0, who limited the primary's egress to 10 Mbit/s under 3,000 transfers/s.

**How it showed.** The command gave up after 4 s. The cluster stayed fenced while `max_uncommitted_bytes` of unconfirmed log left the old primary, and then chose it again.

**Cause.** A plan kept the longest log whenever its holder was connected. Dropping the request changed only the target, and the default plan needed the same copy.

**Fix.** After 1 s, every recovery [takes the shortest safe end](../decisions/judge-by-progress.md#slow-sources). The switchover now completes.

**Cost.** The clients of the voided writes learn that outcome when they retry. None of those writes was confirmed or readable.

**Tests.** `PartialNetworkTest.SwitchoverDoesNotWaitForTheLogOfASlowPrimary`, `ChangeOfTheRuleDoesNotWaitForTheLogOfASlowPrimary`,
`FailoverDoesNotWaitForTheLogOfASlowStandby` and `OperationsThatCannotFinishLeaveTheClusterWritable`.

# A primary that lost only large packets was never replaced

**Who found it.** A model-labelled tester of 0.3.0, with network namespaces and a switch port whose MTU fell from 9,000 to 1,500.

**How it showed.** Heartbeats passed and frames of 2 KB did not. No write was confirmed in 60 s, and `status` said `Failover: available`.
A `switchover` then left the cluster fenced, because it waited for 4 KiB of log from the old primary.

**Cause.** A plan counted every standby that was connected, heard and not lagging as able to commit. So it ranked the old primary first, and took it for a source.

**Fix.** Each node reports its [blocked paths](../decisions/judge-by-progress.md#blocked-paths), and a plan uses none. In the same namespaces, writes resumed after 7.2 s.

**Tests.** `PartialNetworkTest.PrimaryThatDeliversNoLogIsReplacedOnce`, `PrimaryWhoseStatusesAreLostTooIsReplacedOnce`, `SwitchoverLeavesAPrimaryThatDeliversNoLog`
and `BlockedLinkBetweenSitesMovesNoPrimary`.

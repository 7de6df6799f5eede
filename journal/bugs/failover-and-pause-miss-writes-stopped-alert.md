# Short hangs of a primary that was not replaced did not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for failed scrapes](failed-scrapes-and-switchover-fire-alert.md).

**How it showed.** With `failure_timeout = "18s"`, a failover and a hang of 16 s stopped writes for 34 of 45 s, and the alert stayed silent. So it does for [repeated hangs without etcd](etcd-outage-and-pauses-miss-writes-stopped-alert.md).

**Cause.** A hung node is not scraped, so the nodes' series equal those of one failover among failed scrapes.

**Failed attempts.** The changes of the monitors' `cluster_writable` showed these outages. But a monitor that is cut off together with Prometheus shows the same, and fired the alert falsely:
[any monitor](witness-link-flap-fires-writes-stopped-alert.md) in the first attempt, and [the active one](sole-monitor-link-flap-fires-writes-stopped-alert.md) in the second. Both are undone.

**Fix.** The nodes export `writes_stopped_seconds_total`, and the alert sums its increase. The question was who can count while the primary is paused or dead:

| Counter | Why not |
|---|---|
| A monitor or a standby counts the primary's silence | It counts its own isolation too, which is the false alert of both failed attempts |
| Every node counts, and the rule takes the minimum | A dead or restarted node has the lowest count and hides the outage. Without those nodes, the minimum is false whenever only the isolated ones are scraped |
| Every node counts the seconds with writes, and the rule takes the maximum | Failed scrapes at both ends of the window look like an outage |
| The primary counts, always | A replaced primary that is cut off refuses writes forever, and one that was paused adds a pause in which its successor accepted writes |
| **The primary counts while its epoch is confirmed**, and a successor continues where its predecessor stopped | Chosen. Keepalives carry that time, so a successor that was itself cut off takes it from the other members |

**Cost.** A pause or a failover is counted only after its end, so the alert keeps its term for 15 s without a writable node. A count is lost if its primary dies before the next scrape.
Two recording rules with subqueries over gauges became one over the counter.

**Tests.** `OutageMeterTest`, `test_counter_includes_*` on real processes, and `test_failover_and_hung_successor_fire_the_alert_on_stopped_writes`. The `promtool` cases keep their series and their
expected alerts, and gained the counter's series. Two failovers that must not fire count 9.5 s each instead of about 10 s, because the counter resolves what a scrape every 5 s could not.

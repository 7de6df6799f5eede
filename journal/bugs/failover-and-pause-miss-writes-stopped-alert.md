# Open: short hangs of a primary that is not replaced do not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for failed scrapes](failed-scrapes-and-switchover-fire-alert.md).

**How it showed.** With `failure_timeout = "18s"`, a failover and a hang of 16 s stopped writes for 34 of 45 s, and the alert stayed silent. So it does for [repeated hangs without etcd](etcd-outage-and-pauses-miss-writes-stopped-alert.md).

**Cause.** A hung node is not scraped, so the nodes' series equal those of one failover among failed scrapes.

**Failed attempts.** The changes of the monitors' `cluster_writable` showed these outages. But a monitor that is cut off together with Prometheus shows the same, and fired the alert falsely:
[any monitor](witness-link-flap-fires-writes-stopped-alert.md) in the first attempt, and [the active one](sole-monitor-link-flap-fires-writes-stopped-alert.md) in the second. Both are undone.

**Not tried.** A metric in which a resumed primary reports its own pause.

**Test.** `test_failover_and_hung_successor_fire_the_alert_on_stopped_writes` is expected to fail.

# A failover and a hang of the successor did not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for failed scrapes](bug-failed-scrapes-and-switchover-fire-alert.md), which caused it.

**How it showed.** With `failure_timeout = "18s"`, a failover and a hang of 16 s stopped writes for 34 of 45 s, and the alert stayed silent.

**Cause.** A hung node is not scraped, so the nodes' series equal those of one failover among failed scrapes.

**Fix.** Three changes of the [active monitor's](bug-witness-link-flap-fires-writes-stopped-alert.md) `cluster_writable` are evidence of recurring outages too.

**Cost.** None is known.

**Test.** A case of `two_failovers_alerts_test.yml`.

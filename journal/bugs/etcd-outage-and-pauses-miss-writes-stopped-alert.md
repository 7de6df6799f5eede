# Repeated hangs of the primary without etcd did not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of the alerts.

**How it showed.** With etcd down, the primary hung four times for 13 s, and the alert stayed silent (3 of 3 runs; the control did not run). `SitelogNoActiveMonitor` covers the outage of etcd.

It is a case of [the same bug](failover-and-pause-miss-writes-stopped-alert.md), and shares its fix.

**Test.** `test_counter_includes_each_hang_of_a_primary_that_is_not_replaced`.

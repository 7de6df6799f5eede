# Open: repeated hangs of the primary without etcd do not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of the alerts.

**How it showed.** With etcd down, the primary hung four times for 13 s, and the alert stayed silent (3 of 3 runs; the control did not run). `SitelogNoActiveMonitor` covers the outage of etcd.

It is a case of [the same open bug](failover-and-pause-miss-writes-stopped-alert.md), whose cause, attempts and test, `test_failover_and_hung_successor_fire_the_alert_on_stopped_writes`, it shares.

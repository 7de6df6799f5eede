# Flapping links of the witness site fired `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for a hung successor](failover-and-pause-miss-writes-stopped-alert.md), which caused it.

**How it showed.** Prometheus ran in the witness site, whose links flapped. The alert fired, although writes never paused for over 0.23 s.

**Cause.** The rule took the changes of `cluster_writable` from a monitor that was itself cut off.

**Fix.** That change is undone. Using only the active monitor [was not enough](sole-monitor-link-flap-fires-writes-stopped-alert.md).

**Cost.** The bug of the hung successor is open.

**Test.** A case of `two_failovers_alerts_test.yml`.

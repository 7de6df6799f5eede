# Alerts stayed silent while their conditions held

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** `SitelogWritesStopped` did not fire with every node down, nor `SitelogProcessUnhealthy` for a monitor that failed `/health`.
`SitelogSiteLossUnprotected` resolved when etcd lost its majority.

**Cause.** The expressions had no series without a scraped node or an active monitor, and monitors exported no health metric.

**Fix.** Writes and failover alert on the absence of a good series. Monitors export `monitor_healthy`. Without an active monitor, the rules use the one with the
newest epoch that hears the most members; without any, the alerts on the rule, the site loss and the history keep their state.

**Cost.** Four recording rules. `SitelogFailoverUnavailable` now accompanies `SitelogNoActiveMonitor`.

**Test.** `tests/integration/monitoring/alerts_test.yml`.

# Failed scrapes and one switchover fired `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for two failovers](two-failovers-miss-writes-stopped-alert.md), which caused it.

**How it showed.** The primary's scrapes failed for 14 of every 20 s, and one planned switchover ran meanwhile. The alert fired, although writes never paused for over 0.7 s (6 of 6 servers).

**Cause.** The rule took any change of a node's `sitelog_node_writable` as evidence that the gaps were outages.

**Fix.** It requires three changes, or two changes to writable. One switchover has two changes, of which one is to writable.

**Cost.** It [missed a failover with a hang of the successor](failover-and-pause-miss-writes-stopped-alert.md). Two switchovers in a minute of failed scrapes still fire it, as before that fix: the series equal those of two real outages.

**Test.** A case of `two_failovers_alerts_test.yml`.

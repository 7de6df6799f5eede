# Two failovers in a row did not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for three failovers](repeated-failovers-miss-writes-stopped-alert.md).

**How it showed.** With `failure_timeout = "18s"`, two hung primaries stopped writes for 36 of 41 s, and the alert stayed silent (2 of 2 runs).

**Cause.** A hung primary has no series, so each such failover counted as one change, and the rule needed three.

**Fix.** Two recording rules read the scraped series in steps of 5 s: the time without a writable node, and whether the job had more than one outage.
The alert must fire for 15 s without a writable node, and for several outages above 20 s in a minute. It must not fire for one shorter outage,
for several that total less, or for short scrape failures alone.

**Cost.** Two subqueries in each evaluation.

**Limits.** Each outage is measured to within one `scrape_interval`, and the total must stay above 20 s for 15 s. In generated scrapes at 5 s,
two outages of 14 s fired in 10 of 12 cases (before: 1). Hangs of under 15 s without a failover look like failed scrapes, and fire nothing.
Failed scrapes count as outages in a minute with [more than one switchover](failed-scrapes-and-switchover-fire-alert.md).

**Test.** `test_two_failovers_in_a_row_fire_the_alert_on_stopped_writes`.

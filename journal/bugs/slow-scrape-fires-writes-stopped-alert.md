# With slow scrapes, one short outage fired `SitelogWritesStopped`

**Who found it.** A model-labelled tester of the fixes to the examples.

**How it showed.** With a `scrape_interval` of 30 s, an outage of 7 s fired the alert 16 s after its end.

**Cause.** The first fix of [a related bug](brief-outage-fires-writes-stopped-alert.md) evaluated the rules every 5 s, so one scrape counted as 30 s without writes.

**Fix.** That interval is removed, and the related bug has another fix. It has no cost.

**Test.** `slow_alerts_test.yml`.

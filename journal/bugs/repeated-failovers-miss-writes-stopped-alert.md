# Three failovers in a row did not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of the last fixes. It was a regression of [the fix for slow scrapes](slow-scrape-fires-writes-stopped-alert.md).

**How it showed.** With `failure_timeout = "14s"`, writes were stopped for 42 of 52 s, and the alert stayed silent.

**Cause.** The rule counted the changes of each node's series, and each failover had another primary.

**Fix.** It adds up the changes of a job. It has no cost.

**Test.** The case of `alerts_test.yml` with three failovers.

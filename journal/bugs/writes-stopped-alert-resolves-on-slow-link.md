# `SitelogWritesStopped` resolved while no write was confirmed

**Found by** a model-labelled tester of the operator's tools, as a lead.

**Symptom.** With 5 MiB waiting on a link of 1 Mbit/s, the alert fired, and resolved after 5 s, although every write got `NOQUORUM`.

**Cause.** The primary admits writes for about 2 s after each advance of the commit LSN, which came every 10 to 25 s. One scrape in that interval reset the alert.

**Fix.** The alert also holds while writes were stopped for more than 20 s of the last minute. `keep_firing_for` was rejected: if such scrapes recur within 15 s, the alert never starts.

**Cost.** After a long outage the alert resolves about 40 s later.

**Test.** The last case of `tests/integration/monitoring/alerts_test.yml`.

# A failover waited for a lagging preferred site

**Who found it.** A model-labelled tester of the core.

**How it showed.** With three sites, the preferred one lagged by 187 MiB behind links of 10 Mbit/s. After the primary's crash, the recovery copied that log for over a minute,
although a commit set in the other sites held all of it.

**Cause.** The preferred site, a fast disk and a loaded store all ranked above the missing log, and any lag within `max_voter_lag` counted as ready. The plan changed only if its
candidate failed.

**Fix.** Once a recovery has had a plan for 1 s, a candidate that holds the log together with a commit set ranks above those preferences. That also passes over a candidate whose only
commit set lags. A recovery that changes the configuration keeps the usual ranking, and a switchover names its target.

**Why it is safe.** Only the ranking changes. Every candidate starts at the same LSN, after the same quorum.

**Rejected.** A smaller byte limit still depends on the link: one window of 32 MiB takes 27 s at 10 Mbit/s. Always preferring a holder would leave the preferred site
whenever it is a few frames behind.

**Cost.** If the preferred site needs more than 1 s for its copy, the primary starts elsewhere, and only a switchover brings it back.

**Test.** `FailoverProgressTest.LaggingPreferredSiteDoesNotHoldUpACurrentCommitSet`.

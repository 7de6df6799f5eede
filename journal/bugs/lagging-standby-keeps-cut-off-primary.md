# A primary that cannot reach the other site stays while the needed standby lags

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** `dr1` was down and `dr2` was more than `max_voter_lag` behind. The paths between `main1` and `dr` then
failed, while every other process still reached `dr2`. No write was confirmed in the 45 s observed, and `status` said
`Failover: available`. If `main1` was killed instead, writes resumed after 0.4 s.

**Cause, inferred.** The wait is circular. A monitor replaces a live primary only by a plan that meets the rule at once
(`find_improvement`, `plan_replacement`), and a lagging node does not count in a plan. That node learns its sources and
the log's end only from the primary's heartbeats (`Standby::handle_heartbeat`), so it fetches nothing.

**Where else to look.** The same wait showed when `dr` returned empty and only `main1` could not reach it. A recovery
may also choose such a primary, because no candidate has a commit set then.

**Test.** [Its script](../../tests/reproductions/failover/lagging-standby-keeps-cut-off-primary.py), which
`test_open_bug` runs as an expected failure.

# Two wrong clocks of six moved log time a day ahead for good

- **Found by** a model-labelled tester of the ledger.
- **Showed** after a switchover to a site whose two clocks were a day ahead. Open reservations expired, and new ones were declined.
- **Cause.** A new primary stamped its first frame after one acknowledgement that agreed with its own clock, or after any two. The first come from its own site.
- **Fix.** The first frame waits until the missing clocks cannot change the result. See [the decision](../decisions/log-time-median.md).
- **Cost.** In the default layout, one round trip between the sites after each change of the primary.
- **Tests.** `FirstFrameFollowsTheMedianInEveryOrderOfReports`, `KeepsTheClocksOfSilentStandbysThroughAnOutage`, `test_new_primary_does_not_trust_the_clocks_of_its_own_site`.

# `status` called writes safe that only one site held

**Found by** a model-labelled tester of the operations.

**Symptom.** `site_loss_rule` confirmed writes while `dr` was down, and the operator set the normal rule again. `status` said "loses no confirmed write", and the
loss of `main` lost 131 to 138 transfers.

**Cause.** The line, the metric and `doctor` looked only at the rule in force.

**Fix.** `find_missing_site_copy` requires reachable holders of the commit LSN in two sites, and online changes warn with it too. It compares the commit LSN
with the acknowledgements in the same heartbeat of the primary, because under load the standbys' own heartbeats are older. A suspect counts only with
what it reports itself. A node that nobody hears does not count: a destroyed site looks like one that is cut off.

**Cost.** `AT RISK` and its alert also appear while a whole site is merely unreachable.
During a switchover under load, no primary compares the nodes, and the line can show a risk for less than a heartbeat (1 of 185 samples over four switchovers).

**Test.** `WritesOfTheSiteLossRuleAreAtRiskUntilAnotherSiteHoldsThem` in `tests/simulator/prediction_test.cpp`, and `SiteLossNeedsTheConfirmedLogInTwoSites` in
`tests/unit/admin/reports_test.cpp`.

# The check `rule_weakened` took a voter for a node that had caught up

**Who found it.** A model-labelled reviewer of the changed tests, and a failed run of black-box seed 20001 on c646628. It was a fault of the check, not of the product.

**How it showed.** A restarted standby became a voter while it was still behind, and `site_loss_rule` began 5 s later, [as documented](old-standby-blocks-site-loss-rule.md). The check rejected that.
It also excused a current node if no client had read the newest position from it.

**Cause.** The history had no LSNs of the nodes, so the check inferred them from the voters and from clients' positions.

**Fix.** `MemberSample` records each node's received and commit LSN. A restarted or wiped node is excused only from its start until a sample shows it with the confirmed log, and only if an earlier sample showed it without.
Log that an epoch merely adopted is not confirmed. Once the node is within half a second of a primary that hears it, its process is never excused again. Without such a sample, the verdict is that of 0.2.0.

**Limit.** Samples are a second apart. If the last commits of an epoch fall between two, a node that lacks only those counts as current, which can only cause a false report.

**Tests.** `test_behind_periods.py`, in both directions. Seed 20001 passed with six starts of `site_loss_rule`; with the sampled LSNs raised, the check rejected four of them.

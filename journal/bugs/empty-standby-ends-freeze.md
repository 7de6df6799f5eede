# An empty standby ended the freeze, and a failover then waited for ever

**Found by** a model-labelled fixer, by reading. The simulator showed it.

**Symptom.** Both `dr` nodes failed, and one returned empty. The primary crashed during its catch-up. No node was promoted: "a confirmed write may exist only on main1, dr1, dr2".

**Cause.** The primary ended its [freeze](../decisions/amendments.md), or began none, once the reachable standbys could meet the rule. An empty node counted, although no commit can count on it yet and it is no evidence.

**Fix.** While a monitor is active, a standby's process counts, and is a witness, only once it has had the log that was committed 1 s earlier. A freeze is safe whenever it is issued, and the quorum is unchanged.

**Failed attempt.** Requiring the committed log of every standby froze a primary whose spare kept pace on a longer route. `SpareThatKeepsPaceOnALongerRouteStaysAVoter` caught that.

**Cost.** Reads need a monitor during such a catch-up, and writes resume one save of the witnesses later. A crash still blocks the failover between the end of the freeze and the moment when the node has also flushed the uncommitted log.

**Test.** `CatchUpFreezeTest`.

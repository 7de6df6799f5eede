# No failover after the primary and both `dr` nodes crash together

**Who found it.** The [design of the amendments](../decisions/amendments.md#what-cannot-proceed) recorded it, and a model-labelled tester of the request history showed it.

**How it showed.** With `site_loss_rule = "ANY 1 OF standbys"`, `main1` (the primary), `dr1` and `dr2` were killed together. `main2` to `main4` held every write, and
none was promoted.

**Cause.** Both clauses of `ANY 2 OF standbys AND ANY 1 OF remote` are met by `dr1` and `dr2`, so with `main1` they are a commit set, and none of them can report.

**Status in 0.3.0: open, and the wait was held to be necessary.** All six nodes hold the log up to LSN L, and all standbys are voters.

| | Execution A | Execution B |
|---|---|---|
| 1 | No request arrives | `main1` logs transfer X after L. Its frames to `main2` to `main4` are dropped, and await retransmission |
| 2 | | `main1`, `dr1` and `dr2` flush X, and the client gets success |
| 3 | `main1`, `dr1` and `dr2` lose power | The same, before the retransmission and before their next statuses |

The survivors, the monitors and etcd have received the same messages in both. A promotion starts the new epoch at L, which in B voids the confirmed X. `site_loss_rule`
does not excuse that: it applies to later writes, and X was confirmed under the normal rule.

If `dr` fails earlier, the primary freezes its commit LSN on the local standbys, which excludes B, and the failover proceeds. Here it has no time for that.

**Rejected.** Requiring a local standby for each commit excludes B, but waits for more than the rule names. An operator gets that with
`ANY 1 OF local AND ANY 1 OF remote`. A mark that the primary is idle helps only an idle cluster.

**Test in 0.3.0.** `test_failover_after_primary_and_dr_crash_together` requires that `status` names the three nodes, and is expected to fail at its last assertion.

**Review.** A model-labelled review, by reading, agrees that no fix is possible.

**Outcome: fixed in 0.4.0** by [the guard](../decisions/guard-and-views.md). With `site_loss_rule`, any two local standbys are a takeover set, so each commit waits for two of the
three. Without it the survivors cannot meet the rule, so no promise requires a failover. `test_failover_after_primary_and_dr_crash_together` and `SiteLossTakeoverSetTest` pass.

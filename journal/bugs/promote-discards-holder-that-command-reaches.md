# A forced promotion gave up a running holder that only the command reached

**Who found it.** A model-labelled tester of the fixes to failover.

**How it showed.** The only holder was cut from the monitors and the target for 7 s, but answered the operator's host. `promote --accept-data-loss` lost its 50 transfers, and reported that loss.

**Cause.** The monitor decided from the nodes that it reaches. The command had the other nodes' statuses, but looked only for primaries among them.

**Fix.** The command sends those statuses as `observed_nodes`. Without a recovery quorum, the monitor refuses while one of them has flushed more than the plan keeps. The report's
"known to be confirmed" includes their commit LSNs.

**Still open: one case.** The log of a site is given up if the old primary still runs there, no node of it has been heard for `site_loss_timeout`, and the rule in force
needs another site. Then each write that is lost had a holder outside that site, which has failed.

The reproduction of [another bug](audit-reports-voided-transfer.md) is exactly this case. Its two transfers are confirmed under the default rule, four running nodes that answer the command hold them, and
their remote holder is dead. It requires that the plain command succeeds within 40 s, and that both transfers are absent afterwards. These were built and run:

| Prototype | This bug | That reproduction | Kept |
|---|---|---|---|
| Never give up a running holder: remove `is_partitioned_primary_site` | Closed | Cannot run: "the forced promotion failed" after 40 s of refusals | No |
| Keep the site until it has been silent for `site_loss_timeout` | Closed for a cut under 10 s. Before, 5 s sufficed, or none if a firewall reset the connections | Passes | Yes |
| Keep the site if the rule in force lets it confirm alone, as `site_loss_rule` does | Closed where the cut alone loses writes, although no node has failed | Passes | Yes |

Any remedy for the rest either fails the plain command or keeps the transfers, and so contradicts one of those two requirements. The first prototype closes it once that reproduction may change.

**Cost.** The operator must stop or reconnect an isolated node with a longer log, even if the excess was never confirmed. A cut-off site is given up after 10 s instead of 5 s. `Operation` has a new field.

**Closed in 0.4.0.** That reproduction was withdrawn, and [the operator now names the destroyed nodes](../decisions/operator-statements.md). A running node cannot be named, and a silent one that
is not named blocks the promotion. `observed_nodes` and the exception for a partitioned site are deleted.

**Tests.** `test_promotion_keeps_the_log_of_a_partitioned_site_that_the_command_reaches` and `test_promotion_keeps_the_log_of_a_holder_that_only_the_command_reaches`.

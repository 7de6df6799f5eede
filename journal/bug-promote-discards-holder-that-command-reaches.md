# A forced promotion gave up a running holder that only the command reached

**Who found it.** A model-labelled tester of the fixes to failover.

**How it showed.** The only holder was cut from the monitors and the target for 7 s, but answered the operator's host. `promote --accept-data-loss` lost its 50 transfers, and reported that loss.

**Cause.** The monitor decided from the nodes that it reaches. The command had the other nodes' statuses, but looked only for primaries among them.

**Fix.** The command sends those statuses as `observed_nodes`. Without a recovery quorum, the monitor refuses while one of them has flushed more than the plan keeps. The report's
"known to be confirmed" includes their commit LSNs.

**Still open: one case.** If the old primary still runs, and the monitor reaches no node of its site, that site's log is given up as before. The reproduction of
[another bug](bug-audit-reports-voided-transfer.md) is this case, and requires that the plain command succeeds and that the site's transfers are absent afterwards. That rules out each remedy:

| Remedy | Why it contradicts that reproduction |
|---|---|
| Refuse, or require a flag that names the nodes | The plain command must succeed |
| Relay the holder's log through the command | The transfers must be absent |
| Wait for the holder to reconnect | Its cut never heals, so the wait must end with the same loss |

Removing `is_partitioned_primary_site` closes the case, once that reproduction may change.

**Cost.** The operator must stop or reconnect an isolated node with a longer log, even if the excess was never confirmed. `Operation` has a new field.

**Tests.** `test_forced_promotion_keeps_the_log_of_a_holder_that_only_the_command_reaches`, `OperationTest.ForcedPromotionIsRefusedIfOnlyTheCommandReachesTheHolder`.
`test_forced_promotion_keeps_the_log_of_a_partitioned_site_that_the_command_reaches` is expected to fail.

# `member remove` dropped the crashed node with the only remote copy

**Who found it.** A model-labelled tester of the request history reproduced it from a known issue.

**How it showed.** dr2 was down, and dr1 crashed with its disk intact and was removed. After the loss of `main`, nothing could use dr1's 200 confirmed transfers.

**Cause.** The guard looked only at fence reports, and the other checks were off while writes were stopped.

**Fix.** A member that leaves without a report counts as holding the whole log. It may leave once the nodes that have flushed the log meet the normal rule. Short of that,
a remaining node of its site must hold its log, and every old commit set, less the member and plus those holders, must meet the rule. So dead nodes still leave one by one under
`ALL`. The recovery checks this again on the real reports. An active `site_loss_rule` does not count, because no operator chose it for this removal. A destroyed site is
retired after `member add` of a replacement or `rule set` of a weaker rule.

**Rejected.** Exempting members that are not voters: any epoch that starts while the holder is silent drops it from the voters. A flag that overrides the guard: `rule set`
already says the same, and `history` and `status` show it.

**Other changes.** `member set --site`, `--ack` and `--update-addresses` keep the node a member, so a recovery can still use its log, and the fence flushes it before a level
changes. A node whose site changes has moved already, and a refusal would only keep it uncounted. No command changes the rule and the members at once.

**Cost.** A lost site's members can no longer be removed before it is replaced or the rule is changed. With over 13 standbys the comparison may be too large, and then refuses
until the rule is met.

**Tests.** `OperationTest.SilentSiteIsRemovedOnlyUnderARuleThatAnOperatorSet`, the two `SilentMember*` tests and `test_destroyed_site_is_retired_as_the_runbook_says`.
`LogOracle` checks each removal; the mutation is `remove_silent_holder`.

# `site_loss_rule` applied before `site_loss_timeout`

**Who found it.** A model-labelled tester of the request history, from a limit that [site-loss evidence](../decisions/site-loss-evidence.md) had recorded.

**How it showed.** The only monitor could not reach `dr`, which every node heard. `dr` restarted empty as that link healed, and `main` confirmed alone
1.5 to 4.3 s after `dr`'s last acknowledgement, not 10 s.

**Cause.** For an empty node, the time ran from its last status with data that *this monitor* had received. The other processes report only when they last
heard the node at all, which includes its empty process, so that evidence was ignored.

**Fix.** A keepalive says whether its sender has lost its data. Each node and monitor reports a second silence, for messages with data only, and a monitor's entry in
etcd lists the empty nodes. The timeout runs from the latest of these, plus one heartbeat interval, in which the node could still have acknowledged a write.
A restarted node reports its own start as such a contact, because it has forgotten the real one; an empty node does not.

**Rejected.** Running the time from the first empty status needs no new field, but four nodes that return 9 s apart then add up to 46 s. Trusting
reported contacts until that status arrives fails if the monitor reaches the witnesses only afterwards.

**Cost.** Two message fields and one in etcd's observations. After a site returns empty, writes resume 0.1 s later.

**Tests.** `SiteLossRuleTest.EmptySiteThatOnlyNodesHadHeardGetsTheWholeTimeout`. `RuleOracle` accepted any empty node as lost; it now requires the
timeout since the last delivery with data, and the mutation `weaken_on_own_view_of_data` shows that it notices.
`RecoveryPlanTest.EmptySiteIsLostEvenIfTheWholeLogIsWithinTheLagLimit` now requires the normal rule for that extra interval.

# A failover during the withdrawal of `site_loss_rule` never ended

**Who found it.** A model-labelled tester of the core.

**How it showed.** `dr1` returned, and the monitor claimed an epoch to restore the normal rule. `dr1` and the primary crashed at that moment, with uncommitted log. No node was promoted
in the 40 s observed, although `main2` to `main4` met the rule in force.

**Cause.** The claim kept its configuration, in which `site_loss_rule` was off, and a change of the configuration may never start that rule. Only an operator's request was dropped
when it stalled.

**Fix.** An automatic recovery gives up its configuration by the same tests as an operator's: after 2 s without progress, or 4 s of copying, if the recorded configuration has a plan.
`sitelog history` then shows the cause with "(not completed)".

**Why it is safe.** The recovery continues as an ordinary failover under the record's configuration, in which `site_loss_rule` is still in force. Nothing is weakened anew.

**Cost.** None.

**Test.** `FailoverProgressTest.FailoverDuringTheWithdrawalOfSiteLossRuleEnds`.

# A failover chose a primary that needed a standby with paused replay

**Who found it.** A model-labelled tester of the core.

**How it showed.** Under `ANY 1 OF local AND ANY 1 OF remote`, `a3` acknowledged at `replayed` and had its replay paused. After the crash of `a1`, `a2` became the primary and refused
writes for the 40 s observed, although `b1` had a commit set.

**Cause.** The planner checked the replay of the candidate only, and counted every connected standby for every clause. The detector used the same plan, so it saw no better primary.

**Fix.** A standby whose replay is paused or stalled counts only for the clauses that do not need its replay. That applies to the ranking, to the replacement of a live primary, and to the
withdrawal of `site_loss_rule`. A live primary that only paused replay blocks is not replaced by a paused standby, because the promotion would end the operator's pause.

**A failed attempt.** With that ranking, a change of the rule or the members moved the primary to a paused standby instead of being refused, as `prediction_test` showed. Such a change
keeps the earlier ranking.

**Why it is safe.** The recovery quorum and the choice of the log are unchanged, and `site_loss_rule` still starts only after the loss of a site.

**Cost.** A pause of replay that stops writes moves the primary after `failure_timeout`, if another node could commit.

**Tests.** `FailoverProgressTest.CandidateDoesNotCountOnPausedReplay`, `PrimaryWhoseReplayedClauseIsBlockedIsReplaced`, `SiteLossRuleIsNotWithdrawnForPausedReplay`, and the control
`PausedStandbyIsNotPromotedToEndItsOwnPause`.

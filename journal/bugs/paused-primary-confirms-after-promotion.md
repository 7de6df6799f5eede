# A primary that paused during `promote` confirmed afterwards

**Who found it.** A model-labelled tester of the fixes to failover.

**How it showed.** A partitioned primary paused for 3 s while the command ran. The command reached its whole commit set, but succeeded, and the old primary then confirmed a transfer that was lost.

**Cause.** [The check](reachable-primary-confirms-after-promotion.md) looked at commit sets only for a primary that had answered.

**Fix.** It also refuses if the record's primary has answered nobody, and nodes that the active monitor cannot fence meet the rule. [Refused connections](rejected-connection-hides-paused-primary.md) needed a second fix.

**Cost.** The operator must stop those nodes, or reconnect them. The test of a commit set that nothing reaches now hides `dr1` from the command too.

**Test.** `test_forced_promotion_is_refused_while_the_commit_set_of_a_paused_primary_runs`.

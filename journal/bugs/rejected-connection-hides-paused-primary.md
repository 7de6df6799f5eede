# One rejected connection disabled the check of a paused primary

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it showed.** As in [the earlier case](paused-primary-confirms-after-promotion.md), but a firewall reset the candidate's connections to the paused primary instead of dropping them.
`promote` succeeded, and the old primary then confirmed a transfer that was lost.

**Cause.** The first fix took one node's refused connection as proof that the primary was dead. A firewall or a gateway refuses connections too.

**Failed attempt.** A refusal only discounted the node that reported it. That left [a refusal inside the commit set](transient-refusal-hides-paused-primary.md).

**Fix.** The check ignores refusals.

**Cost.** Even if the primary is dead, the operator must stop or reconnect a commit set that no monitor can fence.

**Test.** `test_refused_connection_does_not_hide_a_paused_primary`.

# One rejected connection disabled the check of a paused primary

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it showed.** As in [the earlier case](bug-paused-primary-confirms-after-promotion.md), but a firewall reset the candidate's connections to the paused primary instead of dropping them.
`promote` succeeded, and the old primary then confirmed a transfer that was lost.

**Cause.** The first fix took one node's refused connection as proof that the primary was dead. A firewall or a gateway refuses connections too.

**Fix.** A refusal only removes the node that reports it from the nodes that could acknowledge. The command refuses if the others still meet the rule.

**Cost.** If the primary is dead but a commit set that no monitor can fence does not see its refusal, the operator must stop or reconnect those nodes.

**Not checked.** A node's flag refers to the primary of its own record, whose epoch is not compared.

**Test.** `test_connection_refused_outside_the_commit_set_does_not_hide_a_paused_primary`.

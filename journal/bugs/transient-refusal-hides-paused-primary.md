# A brief refusal inside the commit set disabled the check of a paused primary

**Who found it.** A model-labelled tester of the fixes to promotion and the example clients.

**How it showed.** A firewall reset the connections between `dr1` and the paused primary for 2 s. `promote` succeeded, and the old primary then confirmed a transfer that was lost.

**Cause.** [The previous fix](rejected-connection-hides-paused-primary.md) discounted a node that reported a refusal. Nothing fences that node, so it acknowledges again once it can connect.

**Fix.** The check ignores refusals. The command fails while the primary is silent and running nodes that the active monitor cannot fence meet the rule.

**Cost.** Even if the primary is dead, the operator must stop or reconnect those nodes.

**Failed attempt.** A test that gave `dr1` a closed port as its route passed without the fix. The test kills the primary instead, which the standbys cannot tell from a firewall.

**Test.** `test_refused_connection_does_not_hide_a_paused_primary`.

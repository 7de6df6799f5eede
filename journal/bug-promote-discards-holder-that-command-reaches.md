# A forced promotion gives up a running holder that only the command reaches

**Who found it.** A model-labelled tester of the fixes to failover.

**How it showed.** The only holder was cut from the monitors and the target for 7 s, but answered the operator's host. `promote --accept-data-loss` lost its 50 transfers, and reported that loss.

**Cause.** The monitor plans from the nodes that it reaches, and no log can be copied from the others.

**Open.** No fix has been built. A refusal would be a few lines, but the reproduction of [another bug](bug-audit-reports-voided-transfer.md) promotes beside cut-off holders that the command reaches, and
must succeed. A site that is cut off for good is also a real reason to promote. What remains to try is a refusal that the operator lifts by naming those nodes; that reproduction would then need the flag.

**Test.** `test_forced_promotion_keeps_the_log_of_a_holder_that_only_the_command_reaches` is expected to fail.

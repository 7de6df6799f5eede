# `promote` failed although the old primary had resigned

**Who found it.** A model-labelled tester of the fixes to failover.

**How it showed.** The first run said "did not resign", after a connection reset. A second run succeeded.

**Cause.** The node's restart closed the connection before its response was sent. The test of [that fix](reachable-primary-confirms-after-promotion.md) retried the command, which hid this.

**Fix.** Without a response, the command waits up to 10 s for another process to answer under that name.

**Cost.** None.

**Test.** `test_stalled_primary_that_only_the_command_reaches_never_resumes` now runs the command once. The response can win the race, so it does not fail in every run without the fix.

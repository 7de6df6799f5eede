# A password change made a gateway hold a write for hold_timeout

**Who found it.** A model-labelled tester of the clients, on release 0.4.0.

**How it showed.** An `INCR` was in flight when the primary restarted with a new password. It waited 30 s on a writable
cluster, and then got `UNKNOWN`.

**Cause.** The new primary refused the read that asks for the write's outcome, and the gateway took that final verdict
for a passing one.

**Fix.** The write gets `UNKNOWN` at once, and the connection is closed. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `ProbeThatThePrimaryRejectsEndsAtOnce`.

**Cost.** None.

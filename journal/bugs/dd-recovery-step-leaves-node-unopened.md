# The documented step for an unreadable sector left the last holder unopened

**Found by** a model-labelled tester of the fixes to resets.

**Symptom.** The last block of the last holder's applied log was unreadable. After the `dd` step, the node logged `its log did not cover LSN`, and could not be promoted, although its store was intact.

**Cause.** That block holds the write marker, the only evidence that the log reached the applied LSN. Recovery cut the log below it, which requires a reset that no member could approve.
The zeros of `dd` could also pass for a torn write, and the step neither kept the original file nor named the forced promotion.

**Fix.** [The procedure](../../docs/storage.md#damage-at-a-start) changed, and the program did not: `dd` alone still ends in that state. An empty segment at the applied LSN is the missing evidence, so recovery skips the damage. An empty `data-loss` file makes the node suspect.

**Cost.** The operator may have to start the node twice. The frames in that sector stay damaged, and their payloads are lost.

**Test.** `test_last_holder_opens_after_the_documented_step_for_an_unreadable_sector`.

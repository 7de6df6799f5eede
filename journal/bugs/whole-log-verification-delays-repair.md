# A repair and a shutdown waited for the verification of the whole log

**Who found it.** A model-labelled tester of [the marker for every segment](second-damage-report-is-forgotten-without-inodes.md), which caused it.

**How it showed.** dr1 restarted with `log.needs-repair` and slow reads. It had not repaired its first segment when `main` was destroyed 10 s later, so a confirmed payload was unreadable. A stop took 85 s.

**Cause.** One job verified all reported segments, before any repair.

**Fix.** A job verifies at most four segments, and repairs run between the jobs.

**Cost.** None. Damage in a late segment is still found only when the verification reaches it.

**Test.** `LogRepairTest.RepairDoesNotWaitForTheVerificationOfTheWholeLog`.

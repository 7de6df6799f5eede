# A 3 s pause made both remote nodes reset

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** dr2 waited for the rebuild of dr1, and reset as soon as dr1 was paused.

**Cause.** A report expires after 2 s, and `ResetGuard` took a silent member for one that is not being rebuilt.

**Fix.** A reset that would stop writes also waits for silent members, and [a copy outside the site is kept](reset-discards-only-remote-copy.md).

**Cost.** Such a node keeps its corrupt store until the absent member returns or is replaced.

**Tests.** `ResetGuardTest.NodeThatTheRuleNeedsWaitsForASilentMember`, `test_reset_safety.py`.

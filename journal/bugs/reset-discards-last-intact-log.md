# A reset gave up the last intact copy of a payload

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** The other members had undetected damage in one payload. The last holder reset for an unrelated table file, and the transfer became unreadable.

**Cause.** The verifying member checked only that its log segments exist. By default they hold the payloads.

**Fix.** `verify_log` reads all its committed log. Damage starts a repair, for which the waiting node is still a source.

**Cost.** A reset waits for one read of a member's log too.

**Test.** `test_last_intact_log_is_kept_until_a_member_has_repaired_its_own`.

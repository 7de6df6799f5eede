# A primary with a hung disk was never replaced if it kept pausing for over 1 s

**Who found it.** A model-labelled tester of the monitor's fixes.

**How it showed.** The primary's disk hung, and its process paused for 1.2 s in every 1.5 s. No epoch was claimed in 45 to 92 s.

**Cause.** Late in each pause nobody heard the primary, which reset the timer that must see a better candidate for 1.5 s.

**Fix.** None was needed: 3a38962, which the tester's build lacked, adds those periods up. Writes now resume after 13.5 s, or 19.2 s with pauses of 2.5 s in every 2.9 s (one run each).

**Test.** `RecurringStallTest.HungDiskWithPrimaryThatMostlyPauses`, which fails with the mutation `restart_improvement_timer`.

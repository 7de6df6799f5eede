# Recurring pauses hid the primary's hung disk

**Found by** a model-labelled tester of the core.

**Symptom.** The primary's disk hung, and its process paused for 700 ms in every 2 s. It was never replaced, and `status` said that writes were accepted.

**Cause.** Each pause restarted the timers of the disk, of the commit stall and of the refusal, so none reached its timeout.

**Fix.** These timers leave the pause out, and continue.

**Cost.** None. The timer of a stalled rebuild on the standby itself still restarts; the primary's does not.

**Test.** `RecurringPauseTest.HungDiskIsNoticed`.

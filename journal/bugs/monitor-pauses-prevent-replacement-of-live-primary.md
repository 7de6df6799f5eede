# A monitor that kept pausing never replaced a live primary

**Who found it.** A model-labelled tester of the core.

**How it showed.** The only monitor paused for 600 ms in every 1.8 s. A primary with a hung disk, or without its links to `dr`, was not replaced in 45 s.

**Cause.** Another node must be able to commit for 1.5 s first, and `FailureDetector::skip_pause` restarted that timer.

**Fix.** A pause suspends the timer, as [a stall of a link](standby-pauses-prevent-replacement-of-live-primary.md) does. It runs for at least 40 ms more, in which the statuses that waited arrive.
The delay before a corrupt primary is replaced counted the monitor's pauses, and now leaves them out too.

**Option that lost,** by reasoning. Moving the timer forward fails for pauses of over 1 s, after which no status is current and the condition is false.

**Cost.** None. The script's failover takes 7.1 s, and 5.3 s without the pauses.

**Tests.** The simulator's `RecurringStallTest.HungDiskWithPausingMonitor`, `CutPrimaryWithPausingMonitor` and `CutPrimaryWithMonitorThatMostlyPauses`.

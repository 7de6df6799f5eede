# After the monitors restarted, a slow primary stayed for 10 minutes

**Who found it.** A model-labelled tester of the black-box check `slow_primary`.

**How it showed.** The successor of a slow primary had been healthy for 20 s. Every monitor restarted, and its disk became slow 1 s later. It was not replaced (3 of 3 runs).

**Cause.** A monitor keeps a successor's health only in memory. After a restart it took an old epoch for a new one, whose primary had never been healthy.

**Fix.** A monitor that has not seen the start of the epoch presumes that its primary was healthy.

**Cost.** If the load makes every primary slow, such a monitor makes one needless switchover. The backoff then applies again, fourfold.

**Test.** `SuccessorThatWasHealthyIsReplacedAfterTheMonitorsRestart`.

**Later.** [The primary now reports its own health](paused-monitors-keep-slow-successor.md), which replaced this presumption.

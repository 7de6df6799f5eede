# A read after EXPIRED missed the write's first attempt

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A `READONLY` client got `UNKNOWN`, repeated the write, got `EXPIRED` and read the old value from a
standby. A second later it read the new one.

**Cause.** `EXPIRED` waited for a frame's commit, but carried no position.

**Fix.** It carries the end of the log at its execution, which includes the log that the epoch inherited. See the
decision on [positions](../decisions/connection-positions.md).

**Test.** `ExpiredCoversEveryEarlierRecord`.

**Cost.** None.

# `can-stop` counts a spare whose disk hung while the cluster was idle

**Who found it.** A model-labelled tester of the fixes to storage.

**How it showed.** With no writes, the disk of `dr2` hung. `member can-stop dr1` said yes, and the next transfer was not confirmed.

**Cause.** A node notices a stalled disk only by a flush that does not complete, and an idle node flushes nothing.

**Open.** No fix has been tried yet. A periodic probe write on each node is the likely fix.

**Test.** `test_can_stop_notices_the_hung_disk_of_an_idle_spare` is expected to fail.

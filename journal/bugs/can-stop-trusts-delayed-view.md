# `member can-stop` counted a standby that had just failed

**Who found it.** Model-labelled testers: one from reading the code, and one who checked recorded histories.

**How it showed.** Right after `dr1` was paused, `member can-stop dr2` said yes (3 of 3). With congested links to the monitors, it said yes for 10 s after a standby was killed.

**Cause.** It used only a monitor's view, which dates a heartbeat by its arrival, and shows a silent node as healthy for ten heartbeat intervals.

**Fix.** Before it says yes, it evaluates the rule again on the statuses that the nodes give the command, and on their record if that has a later epoch.

**Cost.** One more round of calls, which takes 1 s if a node is silent. A node that the operator's host does not reach does not count.

**Test.** `test_can_stop_does_not_count_a_standby_that_has_just_paused`.

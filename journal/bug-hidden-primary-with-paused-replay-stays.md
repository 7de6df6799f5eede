# Open: a primary that no monitor reaches is not replaced when paused replay stops its writes

**Who found it.** A model-labelled tester of the fixes to failover.

**How it shows.** Two sites have two nodes each, under `ANY 1 OF local AND ANY 1 OF remote`, and `a2` acknowledges at `replayed`. The primary `a1` is cut from the monitors, and the replay
of `a2` is paused. No write was confirmed in 40 s, although `b1` has the commit set `b2` and `a1`. Without the cut, `b1` takes over after 5 s. No write is lost; resuming the replay or
repairing the connection ends the outage.

**Cause.** `find_primary_failure` counts a standby that hears the primary as acknowledging, whatever its replay does. `find_improvement` considers an unreachable primary only if it is frozen.

**Why it is open.** Using `can_acknowledge` in `find_primary_failure` would start a recovery. But the commit set of `b1` needs `a1`, which sends the monitor no report, so the planner cannot show
that any candidate could commit. The monitor would replace the primary without evidence that writes resume, and could promote the paused standby, which ends the operator's pause. That is from
reading the code; no fix was tried.

**Test.** `test_hidden_primary_that_needs_a_paused_replay_is_replaced` in `tests/integration/test_open_failover_bugs.py` is expected to fail.

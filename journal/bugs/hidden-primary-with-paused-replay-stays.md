# A primary that no monitor reached was not replaced when paused replay stopped its writes

**Who found it.** A model-labelled tester of the fixes to failover.

**How it showed.** Two sites have two nodes each, under `ANY 1 OF local AND ANY 1 OF remote`, and `a2` acknowledges at `replayed`. The primary `a1` was cut from the monitors, and the replay
of `a2` was paused. No write was confirmed in 40 s, although `b1` has the commit set `b2` and `a1`. A hidden primary whose own disk hung stayed too.

**Cause.** The only evidence that a hidden primary could not commit was its freeze, which covers only standbys that are unreachable or have a disk fault. And the planner counted no node
that sends the monitor no report, so it saw no candidate that could commit.

**Fix.** The primary's heartbeat says for how long it has refused writes, and whether its own disk is the reason. The standbys pass that on. After `failure_timeout` of it, `find_improvement`
replaces the primary if a candidate could commit, counting the old primary as a standby if the candidate hears it and it has no disk fault. Such a candidate ranks above those without any commit set.
The recovery itself is unchanged: the old primary is no evidence, no holder and no initial voter. A standby is still not promoted to end its own pause.

**Option that lost,** by reasoning. `can_acknowledge` in `find_primary_failure` would miss the primary's own faults, act on a stall of 2 s, and replace it without evidence that writes resume.

**Cost.** One message in `Heartbeat` and `NodeStatus`, present only during a refusal. The timeout starts at the refusal, so the failover comes about 2 s later than that of a visible primary.
The monitor does not know whether the old primary can reach the candidate; if not, an outage continues under a new primary.

**Tests.** `tests/integration/failover/test_hidden_primary.py`, and the simulator's `HiddenPrimaryTest`, which the mutation `ignore_relayed_refusal` fails.

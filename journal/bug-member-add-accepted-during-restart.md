# Open: during a restart of one standby, `member add` accepts a node that stops writes under `ALL`

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it shows.** The rule is `ALL OF standbys AND ANY 1 OF remote`. `dr3` answers the command, but no other process reaches it. `dr1` is down for about 2 s. Meanwhile `member add dr3` runs, and exits with 0.
`dr1` returns, but no write was confirmed in the 35 s observed (2 of 2 runs). If `dr1` is paused for 3 s instead, the command is refused (1 run).

**Cause.** `has_node_failed` counts a node that refuses connections as failed at once, so `find_replacement_nodes` counts `dr3` as ready. From reading the code,
[the fix for replacements](bug-replacement-refused-under-all-rule.md) introduced this; no earlier binary was run.

**Elsewhere.** With `ANY 2 OF standbys AND ALL OF remote`, the same command moved the primary to `dr2`, and writes resumed (1 run).

**Why it is open.** No fix was tried.

**Test.** `test_isolated_node_is_not_added_while_a_standby_restarts` in `tests/integration/test_open_operation_bugs.py` is expected to fail.

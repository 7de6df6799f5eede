# A forced promotion gave up the log of a node whose start was slow

- **Found by** a model-labelled tester of the bounds of unopened logs.
- **Showed.** `main` was destroyed, dr1 was stale, and dr2 restarted with a sector whose failed reads took 1 s each. `promote` succeeded 12 s later, and dr2's confirmed transfers were absent.
- **Cause.** dr2 opened its peer port only after it had read its log twice, and closed it whenever a read succeeded. A closed port means a stopped node.
- **Fix.** A node whose data is not open after 5 s reports itself as unopened, without [an upper bound](unopened-nodes.md). It does so at once after a read error has ended.
- **Cost.** `status` says `cannot open its data` during a start that takes longer than 5 s.
- **Not covered.** The first 5 s of a start, a start whose `state` file hangs, and the milliseconds in which the port changes hands.
- **Test.** `test_forced_promotion_is_refused_while_a_node_runs_without_its_log[stall]`.

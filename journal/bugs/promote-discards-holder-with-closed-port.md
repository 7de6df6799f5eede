# A forced promotion gave up the log of a node whose start was slow

- **Found by** a model-labelled tester of the bounds of unopened logs.
- **Showed.** `main` was destroyed, dr1 was stale, and dr2 restarted with a sector whose failed reads took 1 s each. `promote` succeeded 12 s later, and dr2's confirmed transfers were absent.
- **Cause.** dr2 opened its peer port only after it had read its log twice, and closed it whenever a read succeeded. A closed port means a stopped node.
- **Fix.** A node whose data is not open after a delay reports itself as unopened, without [an upper bound](../decisions/unopened-nodes.md).
  The first fix waited 5 s, needed the `state` file, and left gaps between the phases of a start. [A later one](promote-discards-holder-after-damage-fetch.md) closed those.
- **Cost.** `status` says `cannot open its data` during a slow start.
- **Test.** `test_forced_promotion_is_refused_while_a_node_runs_without_its_log[stall]`.

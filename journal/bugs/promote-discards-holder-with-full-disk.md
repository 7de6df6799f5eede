# A forced promotion gave up the log of a node that waited for disk space

- **Found by** a model-labelled tester of the operator's tools.
- **Showed.** `main` was destroyed, dr1 was stale, and dr2 restarted on a full disk. `promote` succeeded, and the confirmed transfers that only dr2 held were absent.
- **Cause.** dr2 opened no port while it repeated its start, so it counted as stopped.
- **Fix.** From the first such failure until its data is open, the node reports [its bounds](../decisions/unopened-nodes.md) and supplies its log tail like any unopened node. It asks for no reset.
- **Cost.** None.
- **Elsewhere.** [A slow first attempt](promote-discards-holder-with-closed-port.md) had no port either.
- **Test.** `test_forced_promotion_is_refused_while_a_node_runs_without_its_log[full]`.

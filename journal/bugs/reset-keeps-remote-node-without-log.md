# A remote node with the whole log reset in favour of one without a log

**Found by** a model-labelled tester of the fixes to copies and resets.

**Symptom.** dr1 started with a new log volume and its old store. dr2 started with a damaged `MANIFEST` and a log that lacked one `SET`. dr2 reset.
After the loss of `main` during the rebuild, no running node had the 3,000 confirmed transfers.

**Cause.** [The choice between two unopened nodes](reset-keeps-stale-remote-copy.md) compared only the ends of their data, and a store's position counted although its log was gone.

**Fix.** An unopened node also reports whether its log is empty, or lacks the store's position or payloads. No node resets in favour of one that has lost more.
At equal positions, the one that has lost more resets.

**Rejected.** Reporting only the log's end: a node whose log volume is merely unmounted would reset in favour of a stale one, and the monitors need an upper bound of what it holds.

**Cost.** One field in `StoreReport`. If the node that has lost more is also ahead, each may hold what the other lacks. Both then wait, and writes that need them stay stopped,
until an operator mounts the volume, empties that node's directory or adds a member.

**Remaining.** Only the segments' names and the last segment are read, and a node whose store cannot be read does not know which payloads it lacks.

**Tests.** `test_remote_node_without_a_log_resets_before_one_with_the_whole_log`, `ResetGuardTest.UnopenedRemoteNodeDoesNotResetForOneThatLostMoreLog`, `LogLossTest`.

# A primary that could not commit was elected again every 5 s

**Who found it.** A model-labelled tester of the core.

**How it showed.** Each disk call of both `dr` nodes took 400 ms, and the link between the primary and `dr` was cut. Eleven epochs in 60 s all chose the same primary, and no write was confirmed.

**Cause.** A node saves the fence on its core thread, and sends no status meanwhile. After 1 s it was unreachable, and the recovery waited only for reachable nodes. Without a report from `dr`, no candidate could meet the rule, and the old primary ranked first.

**Fix.** A plan that chooses the primary that it should replace waits for every node that was reachable at the claim, does not refuse connections and [reported no fast disk](long-report-wait-blocks-failover.md). It waits up to 6 s if it cannot meet the rule, and 2 s otherwise. Within the 6 s, it also waits 0.5 s after each report.

**Failed attempt.** Waiting only for the reports still chose the old primary: when they arrived, the other nodes' statuses still showed `dr` as silent. Hence the 0.5 s.

**Cost.** If such standbys go silent just as such a replacement starts, the cluster stays fenced for up to 6 s instead of 1 s. That delays linearizable reads, and also writes if only the monitor has lost those standbys. Other recoveries wait as before.

**Tests.** `SlowFenceSaveTest`, and the mutations `ignore_saving_nodes` and `activate_after_last_report`.

**Outcome in 0.4.0.** Saves left the core thread, which replaced this fix and its cost. See [the decision](../decisions/saves-and-record-updates.md).

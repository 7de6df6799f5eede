# No failover although three current standbys that meet the rule survive

**Who found it.** A model-labelled tester of the request history.

**How it showed.** `main1` (the primary), `main2` and `dr1` were killed together. `main3`, `main4` and `dr2` held every write, and none was promoted.

**Cause.** `main1`, `main2` and `dr1` are a commit set, and none of them can report.

**Status in 0.3.0: open, and the wait was held to be necessary.** All six nodes hold the log up to LSN L, and all standbys are voters.

| | Execution A | Execution B |
|---|---|---|
| 1 | No request arrives | `main1` logs transfer X after L. Its frames to `main3`, `main4` and `dr2` are still in socket buffers |
| 2 | | `main1`, `main2` and `dr1` flush X, and the client gets success |
| 3 | `main1`, `main2` and `dr1` lose power | The same; the buffers, and the statuses that were not sent yet, are lost |

B's steps 1 and 2 take one round trip, which is less than a heartbeat interval. So the three survivors, the monitors and etcd have received the same
messages in both. If they promote in A, they promote in B, where the new epoch starts at L and voids the confirmed X. That breaks promise 1, although
three disks still hold X. No timeout helps, because the executions stay equal while the three nodes are down.

**Rejected.**

- A mark that the primary is idle, which a majority must see withdrawn before the next commit, helps only an idle cluster.
- Naming in advance the standbys that count, such as `main2` and `dr1`, leaves this very case for that set. It also makes commits wait for a named standby instead
  of the fastest.
- Any scheme in which the primary and two standbys confirm alone has B. Only commits that wait for more standbys than the rule names exclude it; an operator
  gets that with `ANY 3 OF standbys AND ANY 1 OF remote`.

**Test in 0.3.0.** `test_failover_with_three_survivors` requires that `status` names the three nodes, and is expected to fail at its last assertion.

**Review.** A model-labelled review, by reading, agrees that no fix is possible.

**Outcome: fixed in 0.4.0** by [the guard](../decisions/guard-and-views.md). The proof above assumed that a commit may not wait for more standbys than the rule
names. Execution B cannot occur now: X waits for one of the three survivors, as long as they are healthy. `test_failover_with_three_survivors` passes, and
`TakeoverSetTest` runs all nine minimal sets of survivors.

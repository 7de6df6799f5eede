# Without a monitor, writes stay stopped although nodes that meet the rule run

**Who found it.** The [design of the amendments](../decisions/amendments.md#what-cannot-proceed) recorded it, and a model-labelled tester of the request history showed four cases.

**How it showed.** With every monitor down, the primary `main1` answered `NOQUORUM` after each sequence in the table. It also called running nodes unreachable.

**Cause.** Without etcd, the primary counts a new process or voter only after a commit set of *other* nodes has saved that, and it ends a freeze only with half of its
witnesses. In each case, the nodes that it has heard without a break are too few: the others are a recovery quorum.

**Status in 0.3.0: open, and each wait was held to be necessary.** Execution A is the sequence alone. In execution B, the monitors do not crash at first, but are cut off from the nodes that
keep running, by a filter that refuses connections. Just before the sequence they and etcd fence the quorum below, which needs about 0.1 s, and activate epoch e+1 at LSN L.
Then they crash. Whatever those nodes send to the others after the fence is lost.

| Case | Sequence | B's quorum | Why the returning nodes look as in A |
|---|---|---|---|
| `together` | `dr1` and `dr2` restart together | `dr1`, `dr2` | Both start from block-level snapshots taken just before the fence |
| `empty` | `dr2` is down and no voter; `dr1` returns empty | `dr1`, the only voter in `dr` | The fence was on the lost disk |
| `voter` | `dr2` is down and no voter; `dr1` crashes; `dr2` starts | `dr1` | `dr2` never saw the fence |
| `few` | The primary has frozen with the witnesses `main2` to `main4`; `main3`, `main4` and `dr` crash; `dr1` starts | `main3`, `main4`, a majority of the witnesses | `dr1` never saw the fence |

In each case, every running node has the same disk and has received the same messages in A and B. If `main1` confirms a transfer X after L in A, it does so in B. There
etcd already holds epoch e+1, which voids X as soon as a monitor returns. That breaks promises 1 and 3.

Only `together` needs old disks. They are within the fault model: a node may return with an old disk, and only etcd knows its last start and promise. A token from the
primary does not help, since the snapshots hold the latest one.

**Rejected.** Making recoveries wait for more nodes would let the primary proceed here, and would block the failover after the loss of `main`, or of the primary after `dr`.
A lease for the primary would make safety depend on clocks, and would stop commits whenever the monitors are down.

**The refusal** is fixed. The primary called a standby unreachable if it did not acknowledge. It now says "dr1 is connected but has not joined epoch 1" and "no monitor is
active to register dr1". An empty node rejects its peers, which the primary cannot tell from a cut, so the refusal names both causes.

**Test in 0.3.0.** `test_writes_resume_without_monitor` runs the four cases, requires that refusal, and is expected to fail at its last assertion.

**Review.** A model-labelled review, by reading, agrees only if etcd is unreachable too. Nodes that use etcd directly could end all four waits. That was not tried.

## What remains

In 0.4.0 `together` is fixed for restarts of processes, which keep their tokens: `test_remote_standbys_restart_together_without_a_monitor` passes. The argument above still holds
whenever the listed tokens that do not answer are a recovery quorum of an open [view](../decisions/guard-and-views.md).

| Case of the test | The quorum that may have been fenced |
|---|---|
| `rebooted` | The old tokens of `dr1` and `dr2` |
| `empty`, `voter` | The old token of `dr1`, the only voter in `dr` |
| `frozen`: the monitors fail after a freeze | Any one node with the committed log. This wait is new, and is the price of a freeze that needs no witnesses |

Each case requires that the refusal names the missing monitor, and that writes resume when one starts.

**Outcome.** These are documented waits, with [a proof](../decisions/necessary-waits.md#writes-without-a-monitor). The test is now `test_writes_wait_for_the_monitor_that_status_advises`.

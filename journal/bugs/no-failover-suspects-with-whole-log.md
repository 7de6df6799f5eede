# No failover although all five standbys run with the whole log

**Who found it.** A model-labelled tester of the request history, from a documented limit.

**How it showed.** `dr1` and `dr2` acknowledged at `received`. They and the primary `main1` were killed together, and the `dr` nodes restarted. All five standbys had
flushed the same log, and none was promoted.

**Cause.** After an unclean stop at `received`, a node is suspect. So the commit set of `main1`, `dr1` and `dr2` has no report that is evidence.

**Status in 0.3.0: open, and the wait was held to be necessary.** All six nodes have flushed the log up to LSN L.

| | Execution A | Execution B |
|---|---|---|
| 1 | No request arrives | `main1` logs and flushes transfer X after L. Its frames to `main2` to `main4` are dropped, and await retransmission |
| 2 | | `dr1` and `dr2` acknowledge X from memory, and the client gets success |
| 3 | `main1`, `dr1` and `dr2` crash | The same, before a `dr` node has written X, and before their next statuses |
| 4 | `dr1` and `dr2` restart with the log up to L | The same |

Every running process has the same disk and has received the same messages in both; the `flushed_lsn` that `status` shows for `main1` is its last report. A promotion
starts the new epoch at L, which in B voids the confirmed X, although the disk of `main1` still holds it. Waiting for `main1` saves X.

**Rejected.** A `dr` node could durably note "everything that I acknowledged is flushed" when idle. It would have to withdraw that note, with a flush, before its next
acknowledgement, so under load the note is never there, and after a pause `received` costs a flush. A durable upper limit of what it may acknowledge proves nothing unless
the log reaches that limit. The level `flushed`, the default, has no such wait.

**Test in 0.3.0.** `test_failover_after_primary_and_received_standbys_crash_together` requires that `status` names the three nodes and says why the running ones are suspect, and is expected to fail at its last assertion.

**Review.** A model-labelled review, by reading, agrees for a power loss. After a crash of the process alone, frames in shared memory could be trusted while `boot_id` is unchanged. That was not tried.

## What remains

In 0.4.0 a restarted process keeps its token if its disk has all that its boot page says it acknowledged. That tells execution A from B, so A fails over, and
`test_failover_after_primary_and_received_standbys_crash_together` passes. After a reboot the page is gone, and the two executions are equal again. The same wait follows
a crash with acknowledged log still unwritten, which is B itself. `site_loss_rule` avoids both, because a commit then waits for local standbys.

**Outcome.** The guard now makes such a commit wait for one local standby, if at least two are healthy, and `test_failover_after_primary_and_received_standbys_lose_power_together` passes.
With fewer, [the wait is necessary](../decisions/necessary-waits.md#both-remote-standbys-at-received).

# A disk rollback together with the loss of etcd's data

**Found by** a model-labelled tester of the runbooks. **The loss remains; it is no longer silent.**

**Symptom.** dr1 was the only remote holder of 20 transfers. `main` and etcd's data were destroyed, and dr1 returned on an older block-level
snapshot. After `store rebuild --destroyed`, dr1 was promoted without them. Neither the command nor `history` mentioned a possible loss.

**Cause.** Only etcd recorded how much log dr1 had flushed. The rebuild takes that from dr1's own report.

**Why the rollback cannot be detected.** Compare two runs. In one, dr1 loses power at the time of the snapshot, the transfers are never confirmed,
and `main` and etcd are then destroyed. In the other, dr1 goes on, the transfers are confirmed, and dr1 is rolled back. dr2 is down in both.
Every surviving byte is the same, so any program acts alike in both. The transfers exist on no surviving disk.

**What changed.**

- `store rebuild` states the possible loss before it writes: the members whose data is missing, the epoch and the LSN that survive, and the
  nodes that restarted and so cannot be checked. `--dry-run` shows only that, and the refusal that suggests `--destroyed` points to it.
- The record lists each rebuild, and `history` marks the next epoch with `POSSIBLE LOSS` and those members, for good.
- The rebuild threw away evidence that does survive: the start counts in the newest node's record. It now keeps them, so a node that was rolled
  back past a restart is suspect if another node's record shows that restart.

**Rejected: treat every restarted survivor as suspect**, so that only `promote --accept-data-loss` continues. It saves no transfer. It demands a
forced promotion in the first run above, which lost nothing, and whenever the survivors of a destroyed primary had a power cut. And it makes
a wrong `--destroyed` worse: after a forced promotion, a holder that does return moves its log aside, whereas now it keeps it and raises
`LOG CONFLICT`, from which the runbook recovers the transfers.

**Failed attempt: require an acknowledgement, then start an ordinary epoch.** A model-labelled review proposed this for a rebuild in which a member's
data is missing and a survivor has restarted. It is safe, and keeps `LOG CONFLICT`, but the reproductions contradict each other. Two prototypes ran:

| Without the acknowledgement, the rebuild | This bug | `log-conflict-runbook-reuses-epoch`, `backup-keeps-discarded-history` | `backup-mixes-two-histories` |
|---|---|---|---|
| exits with 1 | Not run: it requires exit status 0 | Not run | Passes |
| exits with 0, and nothing is promoted | Passes | Not run: no primary | Passes |

The setup of the middle two is this bug. In all three, dr2 is down, dr1 is the only survivor of the commit set and is rolled back, every node restarts, etcd is
emptied, and the only command is `store rebuild --destroyed`, which names the primary. This bug's reproduction requires that no primary then serves without the
transfers. The other two require that one does, with no further command; the first even asserts that transfers were lost.

The rebuild's inputs differ only in main3 and main4, which are destroyed here, and answer there with a log from before the transfers. That shows nothing: they were down and
the rule did not need them. So a behaviour that passes all three must depend on how many nodes, or which site, `--destroyed` names, and would still lose the same
transfers in the same way. That is a special case, so nothing was changed. An acknowledgement needs a decision to add that step to the two setups; it would save no transfer.

**Failed attempt: the [wait for a node that restarted unobserved](rollback-during-monitor-outage-loses-writes.md).** dr1 is such a node here. A third prototype applied that
wait after a rebuild too, and gave the second row of the table again: this bug passes, and the middle two find no primary. In all three, dr1 is the only survivor of `main1`, `main2` and `dr1`.
That wait is useful because a silent holder may return. After `--destroyed`, the operator has stated that none will, so the product waives it.

**No fix is left to try.** The transfers are on no surviving disk, so no program can serve them. It can only serve without them, or refuse to. It cannot refuse in this run alone, because
the run without a rollback leaves the same bytes. A refusal in both ends only when the operator accepts a possible loss, which `--destroyed` already states, and then the same transfers are absent.

**Cost.** A field in the record, of about 10 bytes and the names for each rebuild.

**Outcome in 0.4.0.** The reproductions that forbade an acknowledgement were withdrawn. If the host has not rebooted, its boot page reveals the rollback, the node proves nothing, and only a forced promotion
continues. After a reboot, `store rebuild` stops until the operator attests or passes `--accept-data-loss`. The transfers are still on no disk, by the argument above, so that case is now an assumption of
the guarantees: some copy of a confirmed write is neither destroyed nor rolled back.

**Test.** `test_rollback_together_with_the_loss_of_etcd_loses_nothing_unnoticed`, for both cases.

**Review.** A model-labelled review, by reading, agrees that no fix is possible if the monitors have restarted too, as in the test.

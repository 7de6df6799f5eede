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

**Cost.** A field in the record, of about 10 bytes and the names for each rebuild.

**Tests.** `test_rebuild_states_and_records_a_possible_loss` in `tests/integration/test_etcd_loss.py` checks the statement and the record; its
last assertion, that the transfer is present, is an expected failure. `RebuiltHistoryTest.RecordsTheMembersWithoutData` and
`KeepsTheStartCountsOfRestartedNodes`.

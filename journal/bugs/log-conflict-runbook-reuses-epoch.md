# Two rebuilds from one record started the same epoch

**Found by** a model-labelled tester of the runbooks.

**Symptom.** The log conflict runbook's second option discarded a history in epoch 1002, and continued the kept one in epoch 1002.
`AFTER` and `LOG.READ` accepted discarded positions; a consumer skipped transactions without an error.

**Cause.** `rebuild_records` added the constant 1,000 to the surviving nodes' fence epoch. Nothing of the first rebuild is left for the second
one to see.

**Fix.** The rebuilt fence epoch is the Unix time in milliseconds. A recovery takes longer than a millisecond, so that is above every epoch
of an earlier rebuild's history, whose positions get `BADPOSITION` at once and for good. The version is raised likewise, so that a
returning node of the discarded history does not look like an etcd that went backwards.

A random gap alone, as in `restore`, was rejected: half of the time the discarded epochs are the higher ones, and their positions get
`TRYAGAIN` for ever. It remains the fallback for a clock that is behind the record. With a wrong clock the epochs are still distinct, except by
a chance of about the number of epochs used in 2,000,000, but a discarded position can get `TRYAGAIN`.

**Related leads.**

- *A node of the discarded history returns.* Its epoch is no longer the current one, so the primary refuses its admission. It also refused the
  record, but silently unless the record cut its committed log. Now it shows `LOG CONFLICT` whenever each of the two records has an epoch that
  the other lacks (`describe_log_conflict`). After damage to its state file it kept a foreign log below the new epoch's start; now the epoch of
  its last frame must be in the history.
- *A second epoch 2 after etcd was restored from a backup.* If the monitors reach only nodes that never saw epoch 2, every reachable byte is
  as it would be had epoch 2 never started, so no protocol can refuse the recovery. This stays an assumption. The two never mix, because a node
  compares claim ids, and the first epoch's nodes now show `LOG CONFLICT` when they return. Positions of the two epochs remain
  indistinguishable; that would need a time or a random number in every epoch. This was settled from the code and a unit test, not on processes.

**Cost.** After a rebuild or a restore, an epoch has 13 digits, and 6 bytes instead of 2 or 3 in each row that is written.

**Tests.** `test_second_rebuild_from_one_record_starts_another_history` in `tests/integration/failover/test_etcd_loss.py`; `RebuiltHistoryTest`.

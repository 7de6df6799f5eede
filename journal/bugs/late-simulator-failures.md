# Rare failures in new simulator seeds (fixed)

**Who found them.** Seeds 3000000 to 3019999 on commit 31bb33cb, the first long run after the recovery's last fixes. 19,996 passed. One failure was a
[missing directory sync](../decisions/repair-in-place.md). A later run from seed 4000000 on 17d83bd6 was stopped after one more. The seeds replay only on those commits.

The first notes guessed that the oracle was wrong in 3004062 and 3007941. It was right in both.

## 3007941: `site_loss_rule` started early

**Cause.** The monitor assumed that a node's silence continued after its last status. A claim that follows the timeout is safe, because each fence report is a new status. Here a switchover had claimed the
epoch 2 s earlier. A voter heard the cut-off site 92 ms before the activation, and its last status was 124 ms old. The error can reach the reachability timeout of 1 s, which is all of a short `site_loss_timeout`.

| Option | Result |
|---|---|
| Add a status interval to the timeout | Delays every site loss, and misses a late status |
| Never assume that a silence continues | Delays every claim by a status interval |
| **At the activation, each reporter's last status must itself show the whole timeout** | Chosen. It costs nothing after an ordinary claim, and at most a status interval after an early one |

A process that makes no report can still veto the loss, but its silence is assumed to continue. The site can always return while the activation is on its way to etcd.

**Test.** `EpochThatWasClaimedEarlierWaitsUntilEachReporterHasMeasuredTheTimeout`, with a timeout of 1 s.

## 4005541: a node could not start after a forced promotion

**Cause.** The promotion voided log from LSN 63408, and the node had trimmed up to 77141. The start compared the cut only with the store's applied LSN, which a store that does not open reports as 0.

**Fix.** A cut below the start of the log moves the data aside too. **Test.** `ResetsNodeWithCorruptStoreThatTrimmedVoidLog`.

## 3004062: a needless forced promotion

**Cause.** One frame had no intact copy, but the store of `node4` had applied it, and its log ended at 86710. `node0` was stuck at that frame, and had intact frames up to 86936 beyond it. Members served such
frames, but only a node with a faulty range of its own asked for them. So no report reached 86936, and the advised promotion would have given up frames that may have been confirmed.

| Option | Result |
|---|---|
| The stuck node copies a store beyond its hole, and keeps its log | Needs a new kind of replacement, over log that it has not verified |
| The monitor orders the fetch | It claims no epoch while its probe fails, so no order can be given |
| **Keepalives carry the blocked range, and a node without a primary whose log ends inside it fetches the rest** | Chosen. It uses the repair's own path and checks |

**Test.** `MemberTakesTheLastFramesFromBeyondAHoleThatOnlyItsStoreCovers`.

## 3002031: a wait without a remedy

**Cause.** One frame had no intact copy, and the only store that had applied it was corrupt. That node still reported the log beyond it, so the others tried for ever to copy its checkpoint, and `status` said
"in progress". The wait is necessary: no copy of that frame is left.

| Option | Result |
|---|---|
| A node with a corrupt store lowers its `verified_lsn` to that frame | It would stop being a voter even if another store covers the frame, and would block failovers that succeed today |
| The plan rejects such a source | The recovery then promotes the corrupt node, whose standbys wait just as silently |
| **The report finds it, whether or not there is a primary** | Chosen. `status` has the reason `unusable_holders`, and prints the promotion that gives up those nodes. It covers trimmed frames too |

**Test.** `OnlyHolderWithACorruptStoreIsGivenUpByTheAdvisedPromotion`.

## 6001010 and 6006147: rebuilds added up their timeouts

These seeds are from a run on 0954e973.

**Cause.** Both looked like hangs, and were chains of timeouts. One frame had no intact copy, so the lagging nodes had to copy a checkpoint with the damaged frame in it. A rebuild accepted such a frame only after a source had failed it
for 10 s, and only if its next source had already failed three repairs. A node that had just been rebuilt had not, and a relay's follower started its own 10 s only when its relay had finished. Three rounds exceeded the 30 s of promise 5.

| Option | Result |
|---|---|
| Always accept damaged frames | A checkpoint that precedes its source's verdict still costs 10 s |
| Holders stop offering what they cannot repair | A running download would wait for an offer instead of failing, and backups would lose their error message |
| **Each offer names the log that the holder has failed to repair. A download that fails there takes a new checkpoint at once** | Chosen. The timeout remains for a source that may still repair its log. Each such checkpoint counts as lost, so three of them end in another source |

With only this change on 0954e973, the last needed rebuild ends 7.9 s after the faults in 6001010, and 3.4 s after them in 6006147.

**Test.** `RebuildsDoNotWaitForARepairThatHasFailed`.

## 6001876 and 6004675: a stale read through the gateway

Both traces show an `INCRBY` that got `UNKNOWN` and committed later, then a write without a record (`DEL`, `SET ... NX`) that was answered, then a `GET` without the increment. Commit 60e4d7c6 fixed that.
Both seeds pass with it, and fail again with the mutation `unlogged_write_overtakes_record`. A model-labelled review of that commit found one overstatement in the protocol's page: the retry of an id does not wait for earlier writes.
It has no effect, so it cannot break their order.

## 6103185: a standby never replayed again

This seed is from a run on 966d32cd.

**Cause.** A standby's replay lagged, and a frame that it had flushed but not replayed was damaged. The others had trimmed that frame, because retention follows the flushed LSNs. Its log still grew, so it never asked for a rebuild,
and its acknowledgements stayed at the damage. One damaged block was enough.

| Option | Result |
|---|---|
| Retain log until every member has applied it | A paused replay would fill every disk up to `max_log_bytes`, and the hang would return beyond that |
| A full rebuild | It needs a checkpoint beyond the end of the log, which keeps growing, and copies the payloads again |
| **Replace only the store, by one beyond the frame** | Chosen. It is the path of a corrupt store, gives up no log, and also covers a frame that is damaged on every node. It stops if the repair succeeds first |

**Test.** `NewStoreReplacesAnUnreplayedFrameThatTheMembersHaveTrimmed`.

## 6114579: a node forgot an acknowledgement from memory

This seed is from the same run. It broke an invariant, and lost no write.

**Cause.** A standby at `received` acknowledged LSN 20165 and was killed before the flush. Its log was also damaged, so the next process kept its token and took the boot page's LSN as the bound of the faulty range, in memory.
At a fence it cleared `may_ack_unflushed`, because its verified log was flushed. After a power loss it reported the disk's bound of 19731 under the same directory id, which an attestation would have taken as proof.

**Fix.** The flag stays while the page has an acknowledged LSN beyond the flushed log, so that reboot counts as a loss. **Test.** `RebootIsALossWhileOnlyThePageCoversAnAckFromMemory`.

## A trimmed void log passed for the new epoch's

This was found by reading, and reproduced by the test below.

**Cause.** If the store does not open and the first frame of the log is damaged, `NodeStorage::open_log` took the log's epoch from the saved record. After a forced promotion, a log that had been trimmed beyond the cut
then passed for that of the new epoch, and the node reported LSNs of a history that it never had.

| Option | Result |
|---|---|
| Move every such log aside once the history has a forced epoch | Gives up valid log for the rest of the cluster's life |
| Use the saved commit LSN | It can be older than the trim |
| **`state` has the end of the log at its save** | Chosen. The save that adopts the forced epoch thereby records that the log was void |

A valid log is moved aside needlessly if the node has saved nothing since it dropped a void tail, and then suffers both faults. It knows of that loss.

**Test.** `ResetsTrimmedVoidLogWhoseFirstFrameIsDamaged`.

# A damaged frame was not fetched from a remote peer that started later

- **Found by** a model-labelled tester of the [reuse of quarantined log](only-remote-node-cuts-without-fetch.md#reuse-after-the-cut). The bug was older than the reuse.
- **Showed.** dr2 had 300 of 1000 confirmed transfers. dr1 had all, with a flipped bit in log that dr2 held. `main` was destroyed, and dr1 started 5 s before dr2.
  After a forced promotion, 700 transfers were absent. None was if dr2 started first.
- **Cause.** The fetch before the cut ends after 2 s without a source. An open standby fetched only from the primary and the sources that it assigned, so dr1 never got the frame that would start the reuse.
- **Rejected attempts.** The same fetch without a claim id: a member on a discarded history with the same epoch number could supply its frames, as in [an earlier bug](repair-mixes-repeated-epoch.md).
  A longer timeout before the cut only moves the limit, and delays a last holder.
- **Fix.** A suspect standby that its primary has never answered fetches from all members after 2 s of silence, or longer with a long `heartbeat_interval`. Its requests carry 32 bits of its epoch's claim id in the `index` of the log's `Object`.
- **Cost.** A new use of that field. The fetch is paced by `catch_up_rate`, and keeps subscriptions open at members that have no more log.
- **Tests.** `test_node_fetches_its_damaged_frame_from_a_remote_peer_that_starts_later`, `MemberFetchTest`, and `StandbyWithoutAPrimaryFetchesItsDamagedFrameFromAMemberThatStartsLater`, which catches the mutation `fetch_only_from_primary`.
  The simulator has one history, so only `MemberFetchTest` covers the claim id. In a run on real processes after a restore of etcd, a build without the holder's check copied 600 discarded transfers, and this one none.

## Why it is safe

- **No frame of a discarded history.** A holder serves the request only while its log conforms to an epoch with that number and claim tag. The receiver is replaced when the tag changes, and drops all chunks with another tag or none, so no buffered or late bytes mix in.
- **No growth of a fenced log.** Only a standby has this goal. A fence ends the role and destroys the receiver before the node reports.
- **No new evidence.** The frames are those that the primary could have sent late. The node stays suspect until it has caught up with a primary.
- **No other node changes.** A node that is not suspect, rebuilds, or hears its primary sends tag 0, which holders serve as before. The fetch starts no rebuild, because that needs the primary's answer.

## What remains

Members in another epoch supply nothing. A standby that the primary has answered since its start keeps the sources that the primary assigned, also once that is silent.
A promotion that fences the node before the fetch and the reuse end still loses the rest.

The holder checks the claim. A tester showed that an unreleased build of protocol 4 without that check supplies a discarded history. No release can: 0.2.0 has protocol 3, and is refused.

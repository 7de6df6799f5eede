# A damaged frame is not fetched from a remote peer that starts later

Open.

- **Found by** a model-labelled tester of the [reuse of quarantined log](bug-only-remote-node-cuts-without-fetch.md#reuse-after-the-cut). The bug is older than the reuse.
- **Shows.** dr2 has 300 of 1000 confirmed transfers. dr1 has all, with a flipped bit in log that dr2 holds. `main` is destroyed, and dr1 starts 5 s before dr2.
  After a forced promotion, 700 transfers are absent. None is if dr2 starts first.
- **Cause.** The fetch before the cut ends after 2 s without a source. An open standby fetches only from the primary and the sources that it assigns, so dr1 never gets the frame that would start the reuse.
- **Attempt.** In `Replica::update_fetch_goal`, a suspect standby that had not heard its primary since its start, for 2 s, used all members as fallback holders and pulled up to its window.
  The reproduction then lost no transfer, and 150 simulator seeds with `--reuse-quarantined-log` passed.
- **Why it was rejected.** The log stream identifies a history only by its epoch number, and relies on the primary to name the holders. A member that still runs on a discarded history with that number could supply its frames, which the node would append and apply.
  That would repeat [an earlier bug](bug-repair-mixes-repeated-epoch.md). This was found by reading, and not reproduced.
- **What a fix needs.** Not tried: the attempt with 32 bits of the claim id in the unused `index` of the log's `Object`, or `LogFetchRequest`, which has a claim id, in an open standby.
  A longer timeout before the cut only moves the limit, and delays a last holder.
- **Test.** `test_node_fetches_its_damaged_frame_from_a_remote_peer_that_starts_later` is expected to fail. It passed with the attempt.

# The only remote copy was still cut without a fetch

- **Found by** a model-labelled tester of the bounds of unopened logs.
- **Showed.** dr1 was the only remote node that ran, and restarted with a flipped bit in unapplied log; or it was the only remote member, and had an unreadable sector there. It cut its log, and `main` was destroyed during the catch-up.
  After a forced promotion, the confirmed transfers beyond the damage were absent.
- **Cause.** The sole remote member was exempt from step 4 of a reset, also for a cut, and so [fetched nothing](../decisions/unopened-nodes.md#why-fetching-first-is-safe). A checksum mismatch led to a cut before the node had contacted anyone.
- **Fix.** The exemption covers only a reset. Before a cut at a mismatch, the node builds `fetched-tail` from its own intact frames, and fetches only the damaged ones. Fetching them all would take as long as the catch-up.
  That step needs no approval and has timeouts, because a last holder must still open.
  If damage to the write marker or a spare hides the end of the log, it continues for at most two segments from the start of the last one.
- **Cost.** A start with a damaged log takes 2 s longer if no member has more log. The sole remote member waits at a sector [unless no member can supply that log](sole-remote-node-waits-for-unavailable-log.md).
- **Tests.** `test_sole_remote_member_keeps_its_log_beyond_the_damage` and `test_node_with_a_damaged_write_marker_keeps_its_log_beyond_the_damage`.

## Reuse after the cut

The node still cuts if no member supplies the damaged frame in time, as during a link outage, or if its `state` file is damaged too. It cannot tell an outage from a destroyed site, and a last holder must open.
Its intact later frames then stayed unused in `*.damaged-at-*`, so they were lost if the other site was destroyed at any time before the catch-up ended.

Now a suspect standby compares the last frame of its log with those files (`QuarantinedLog`). If they have the same bytes, it appends the following frames of that epoch from its disk, and the catch-up continues after them.

- **The right frames.** The last frame includes its epoch and its time in microseconds, so an exact copy identifies the process that wrote the epoch. An epoch's number alone would not, because a discarded history can have used it.
  The files of one cut are consecutive parts of one log. Only two cuts at the same LSN share a suffix; their files could mix only across a discarded history with the same epoch number and segment boundary.
- **No void log returns.** As for a fetched frame, the current history must prescribe the frame's epoch at its LSN.
- **No new state.** Only a standby appends them, so they are like frames that a member has sent. A fenced node takes none, and so its log does not outgrow its report.
- **No wait at the open.** The files are only read, and a failed read leaves the work to the catch-up. A stop or a restart waits for the current batch, which [ends at its first failed read](quarantined-sector-blocks-rebuild.md).

Rejected: restarting the node to build a `fetched-tail`. A node that a forced promotion has just chosen could then reopen with log beyond the promotion's cut, apply it, and reset.

- **Cost.** While it is suspect and has such files, a standby reads from them once for each tick in which its log has grown, and otherwise once a second.
- **Tests.** `test_node_that_starts_during_a_link_outage_keeps_its_log_beyond_the_damage`, `QuarantinedLogTest`, `QuarantinedFramesFillNoGapAndReviveNoVoidLog` and `FencedNodeRefusesQuarantinedFrames`.
  The simulator runs the reuse in `QuarantinedLogReuseTest`, which catches the mutations `reuse_void_frames` and `reuse_frames_while_fenced`, and in random seeds with `--reuse-quarantined-log`. The default seeds run without it, so they replay as before.
  The cluster test destroys `main`, promotes dr1 and reads every confirmed transfer.

## What remains

A forced promotion still loses the confirmed log from the first of these that no member supplied before the other site was destroyed:

- A damaged frame. No copy of it is left, and the later frames hold after-images that depend on it. This includes a frame that every member has trimmed, until the node's rebuild ends.
- The first intact frame after each damage, and the first frame of each later epoch. The comparison needs them, because the files do not record their epochs' claim ids.

A node reuses nothing while a recovery or a promotion has fenced it, or during a rebuild. In one run, 300 MiB were copied before `promote` accepted the loss of `main`, 4 s later.

A member that starts after the cut [supplies the frame](damaged-frame-is-not-fetched-from-remote-peer.md) only if the primary names it, or has never answered the node.

`test_node_that_starts_during_a_link_outage_opens_with_its_whole_log` (the damaged frame) and `test_node_that_starts_during_a_link_outage_keeps_a_later_epoch` are expected to fail.

## Outcome in 0.4.0

Fixed. Opening a log no longer cuts it. The node fetches only the damaged frame, from any member and at any later time, and then continues with its own frames, whose claim ids identify their epochs.
What is left is the destruction of that frame's last intact copy: later frames hold after-images that depend on it. A forced promotion then keeps them in `void-log-<epoch>/`.
Tests: `test_sole_remote_member_needs_only_its_damaged_frame_from_the_other_site`, `FaultyRangeTest.StandbyNeedsOnlyTheDamagedFrameFromAMember`.
The design is in [repair-in-place.md](../decisions/repair-in-place.md).

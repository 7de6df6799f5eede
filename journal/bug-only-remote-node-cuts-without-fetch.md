# The only remote copy was still cut without a fetch

- **Found by** a model-labelled tester of the bounds of unopened logs.
- **Showed.** dr1 was the only remote node that ran, and restarted with a flipped bit in unapplied log; or it was the only remote member, and had an unreadable sector there. It cut its log, and `main` was destroyed during the catch-up.
  After a forced promotion, the confirmed transfers beyond the damage were absent.
- **Cause.** The sole remote member was exempt from step 4 of a reset, also for a cut, and so [fetched nothing](unopened-nodes.md#why-fetching-first-is-safe). A checksum mismatch led to a cut before the node had contacted anyone.
- **Fix.** The exemption covers only a reset. Before a cut at a mismatch, the node builds `fetched-tail` from its own intact frames, and fetches only the damaged ones. Fetching them all would take as long as the catch-up.
  That step needs no approval and has timeouts, because a last holder must still open.
  If damage to the write marker or a spare hides the end of the log, it continues for at most two segments from the start of the last one.
- **Cost.** A start with a damaged log takes 2 s longer if no member has more log. The sole remote member waits at a sector [unless no member can supply that log](bug-sole-remote-node-waits-for-unavailable-log.md).
- **Tests.** `test_sole_remote_member_keeps_its_log_beyond_the_damage` and `test_node_with_a_damaged_write_marker_keeps_its_log_beyond_the_damage`.

## What remains

The node cuts as before if no member supplies the damaged frame in time, as during a link outage or after every member has trimmed it, or if its `state` file is damaged too. It may do so after the operator's `dd` step. If the other site is then destroyed before the catch-up ends,
a forced promotion loses the confirmed log beyond the damage. Its intact frames remain in `*.damaged-at-*`.

Waiting without a timeout would cover the outage, but a node cannot tell an outage from a destroyed site, and a last holder must open. `test_node_that_starts_during_a_link_outage_keeps_its_log_beyond_the_damage` is expected to fail.

# The only remote copy was still cut without a fetch

- **Found by** a model-labelled tester of the bounds of unopened logs.
- **Showed.** dr1 was the only remote node that ran, and restarted with a flipped bit in unapplied log; or it was the only remote member, and had an unreadable sector there. It cut its log, and `main` was destroyed during the catch-up.
  After a forced promotion, the confirmed transfers beyond the damage were absent.
- **Cause.** The sole remote member was exempt from step 4 of a reset, also for a cut, and so [fetched nothing](unopened-nodes.md#why-fetching-first-is-safe). A checksum mismatch led to a cut before the node had contacted anyone.
- **Fix.** The exemption covers only a reset. Before a cut at a mismatch, the node builds `fetched-tail` from its own intact frames, and fetches only the damaged ones. Fetching them all would take as long as the catch-up.
  That step needs no approval and has timeouts, because a last holder must still open.
- **Cost.** A start with a damaged log takes 2 s longer if no member has more log. The sole remote member waits at a sector if no member can supply that log.
- **Not covered.** The node cuts as before if no member supplies the frame in time, if the write marker or a spare is damaged, or after the `dd` step. The later frames then remain in `*.damaged-at-*`.
- **Test.** `test_sole_remote_member_keeps_its_log_beyond_the_damage`.

# Two losses that no design prevents

## Old payloads while a destroyed site returns

**Claim.** Whether the returning site counts for the rule has no effect on whether old payloads survive.

When `dr` is destroyed, each old payload exists only in `main`. It exists in `dr` again once its bytes have crossed the link, and not before. If `main` is destroyed earlier, no copy exists.
The rule decides only when *new* writes are confirmed, and a new write is on the disks of `dr`, with its payload, before it is confirmed.

So the alternative, which release 0.3.0 used, protects no old payload. It refuses writes until the copy ends, and until then `dr` has no usable store, so the same fault also loses every balance.
Its one advantage is that no new write shares the link, which shortens the window by the writes' share of the bandwidth. An operator who wants that can stop the clients.
Two copies outside the destroyed site close the window: a third site, an archive location there, or a backup.

What was a bug in that window is fixed: [a crash no longer closes the stores](../bugs/crash-during-backfill-blocks-failover.md),
[a returning old disk keeps its payloads](../bugs/rebuild-drops-log-after-damage.md), and [a backup puts them back](../bugs/backup-segments-prevent-start.md).

## A frame of which every copy is damaged

**Claim.** If a sector of a frame is damaged in every copy, and no store has applied the frame, no node can continue with the later frames and still answer correctly.

A record holds the new values of the rows that it changes. Let the lost frame hold transfer `t` from `a` to `b`, and the next frame transfer `u` from `b` to `c`.
Applying only `u` sets `b` to a balance that includes `t`, while `a` was never debited, so money is created. The id `t` is unknown too, so its retry pays again.
Executing `u` again without `t` can decline a transfer that was confirmed. The bytes that would tell which rows `t` changed are the lost ones, so no later frame can be shown to be independent of it.

Hence the recovery waits, because a copy can return, and a forced promotion cuts the log there. It deletes nothing: the later frames stay in `void-log-<epoch>/` for reconciling.
The case in which every byte exists in some copy [is repaired now](../bugs/n11-frame-is-not-combined.md).

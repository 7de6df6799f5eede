# Segments from a backup kept a node from starting

- **Found by** a model-labelled tester.
- **Showed.** An operator copied the lost segments from a backup, as the manual says. The node exited with `has two segments with start_lsn`.
- **Cause.** An interrupted download had left a part of the same segment under another name. A part in the middle would instead have hidden the rest of the whole segment.
- **Fix.** The start removes a segment whose bytes an enclosing segment has, after comparing them. If one is a damaged copy of the other, it writes the intact frames into the enclosing one. The first version [wrote any differing frame](old-backup-segment-overwrites-log.md).
- **Test.** `NestedSegmentTest`.
- **Cost.** One more listing of `log/` at each start.

# A lost segment stopped all later trimming

- **Found by** a model-labelled tester, by reading.
- **Showed.** If the file of a kept segment was deleted and no member could supply it, each trim failed, so the disk would fill.
- **Cause.** A trim first renames the segment before the one that it removes, to record the gap.
- **Fix.** It recreates a lost file as an empty one. The segment stays damaged, and is repaired when a copy appears.
- **Test.** `TrimContinuesAfterAKeptSegmentWhoseFileIsLost`.
- **Cost.** One `access` call for each new gap.

# A backup's segment of a discarded history overwrote confirmed payloads

- **Found by** a model-labelled tester of [the fix that merges segments](backup-segments-prevent-start.md), before any release.
- **Showed.** An operator copied the segments of a backup whose last writes a restore had discarded. The node wrote those frames over its own, and 24 of 24 confirmed payloads were then in no file.
- **Cause.** The merge took the shorter segment for the node's own, and any intact frame in it for a valid one.
- **Fix.** It changes a file only if both provably hold the same frames: by equal frames, or by equal headers. Otherwise it changes neither, and names both. With the same start, the node then does not start, as in 0.4.0.
- **Test.** `SegmentsOfDifferentHistoriesAreLeftUnchanged`.
- **Cost.** The operator must remove such a segment.

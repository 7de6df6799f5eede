# A node that lost the segment before a trimmed gap stayed damaged

- **Found by** a model-labelled tester.
- **Showed.** It repaired that segment, and then showed `LOG DAMAGED` at its end for ever.
- **Cause.** Only the name of the lost file had recorded the gap, so the repair asked for log that every node had trimmed.
- **Fix.** If no member supplies a frame, the file ends there, and the node would have trimmed the rest of the range by now, the segment gets that end in its name. No stored frame is given up.
- **Test.** `LostSegmentBeforeATrimmedGapIsRepairedUpToTheGap`.
- **Cost.** None.

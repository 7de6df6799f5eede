# A repair wrote log beyond the end in a copied segment's name

**Who found it.** Simulator seed 1000027012905 on 0.4.0, as "the replicas did not converge". The product was wrong.

**How it showed.** A rebuilt node restarted with a damaged log end before it had flushed anything. After the repair, about 4 KB of its acknowledged log read as "trimmed", and its replay stalled for good without a report of damage.

**Cause.** A copied segment can have its end in its name, which is ignored while it is the last one. The ordinary writer removes that end before it appends. The repair writer did not, so the end applied again when the next segment began, and hid the frames after it.

**Fix.** `SegmentSet` removes the end from the last name before it inserts a segment, with the function that the ordinary writer uses.

**Test.** `RepairContinuesBeyondTheNamedEndOfACopiedLastSegment`. The seed passes with only this change on 0.4.0.

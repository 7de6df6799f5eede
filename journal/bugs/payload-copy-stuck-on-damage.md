# One damaged frame stopped applying, payload copies and trimming

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** After a rolling change from `"log"` to `"blob"`, the last node had a flipped bit in a `SET` record that its peers
had trimmed. It logged `cannot apply the log` every second and kept 24 segments against 2, although every payload was intact.

**Cause.** The copy read every frame of the oldest range, and its error failed the whole batch with its rows.

**Fix.** `PayloadCopier` splits off the unreadable segment's part of the range, which stays in the stored state and so keeps the
segment. Rows and later payloads go on. The damaged frame cannot say which payloads it held, but the rows can: a scan of all rows, a
slice in each batch, collects the references into that range. Each payload is read by its address and checked against its row's
checksum. The range is removed in the batch with the last of them. A repair ends the scan early. A payload that is itself damaged
keeps its segment until it is repaired or expires.

**Rejected.** Skipping the damaged frame proves nothing about its payloads. One uninterrupted scan would stop applying for as long.

**Cost.** Each damaged segment that no peer repairs takes one scan of all rows on the apply thread, which a restart repeats. It was
not timed on a large store. Its payloads are written out of order, so RocksDB may rewrite table files of the `payload` family. No
format changes.

**Tests.** `DamagedPayloadCopyTest`. Its `KeepsAnUnreadableSegmentAndReportsIt` replaces `StopsAtADamagedFrameAndReportsIt`, which
required the failed batch.

# `LOG.READ` answered `TRIMMED` for segments that were kept

**Who found it.** A model-labelled review of 0.3.0.

**How it showed.** With default retention: one transfer with a payload, several segments without payloads, then more than `min_log_bytes` with. `LOG.READ` from before the first transfer answered `TRIMMED`, although `TRANSFER.GET` read its payload from the log.

**Cause.** Retention keeps each segment that has a payload. `LOG.READ` compared its position with the start of the contiguous log, which is the end of the newest gap.

**Fix.** It reads any segment that exists. A page ends at a gap, and the next request gets `TRIMMED` with the position after that gap.

**Rejected.** Keeping every segment after the oldest payload. One payload that never expires would then pin all later log. So the transactions in a gap remain absent from the feed; `min_log_bytes` decides how long they stay.

**Test.** `ReadPathTest.LogReadServesKeptSegmentsAndNamesTheEndOfAGap`.

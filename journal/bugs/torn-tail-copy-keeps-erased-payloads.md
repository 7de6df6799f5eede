# The copy of a torn tail kept expired payloads

**Who found it.** A model-labelled tester of [the fix for a zeroed marker](zeroed-marker-cuts-flushed-log.md), which added the copy. No release has it.

**How it showed.** A power loss tore one write on a standby. After `payload_retention`, `TRANSFER.GET` answered `payload_expired`, but a file in `log/` still held the payload.

**Cause.** Recovery copied a torn tail without a marker to a file that nothing removed or reported.

**Fix and cost.** [Recovery makes no copy](torn-tail-copy-fills-disk.md).

**Test.** `DataEndTest.TornCatchUpWriteIsNoLossAndLeavesNoCopy`.

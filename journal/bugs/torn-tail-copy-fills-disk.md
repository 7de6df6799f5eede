# The copy of a torn tail filled a nearly full disk

**Who found it.** A model-labelled tester of [the fix for a zeroed marker](zeroed-marker-cuts-flushed-log.md), which added the copy. No release has it.

**How it showed.** With one node per site, a power loss tore a write of 6 MB on a node with 3 MiB free. That node could not save its `state`, and nothing was promoted until a file was deleted by hand.

**Cause.** Recovery copied a torn tail without a marker to a file, in case it held flushed frames. After `ENOSPC`, the temporary file kept every free byte.

**Fix.** Recovery makes no copy. No program read it, a copy that only just fits leaves no space either, and it [kept expired payloads](torn-tail-copy-keeps-erased-payloads.md).

**Elsewhere.** `write_checksummed_file` still leaves its temporary file after an error. Its other callers write metadata, or a 1 MiB part of the id filter, and their next attempt empties and reuses that file.

**Cost.** Flushed frames that [pass for a torn write](zeroed-marker-cuts-flushed-log.md#what-remains) cannot be recovered by hand from that node, as in 0.2.0.

**Test.** `DataEndTest.TornCatchUpWriteIsNoLossAndLeavesNoCopy`.

# The frame at a cut was not reused after its error had ended

**Who found it.** A model-labelled tester of [the fix for a blocked restart](bug-quarantined-sector-blocks-rebuild.md), which caused it.

**How it showed.** After the loss of `main`, dr1 cut its log at a checksum mismatch that then ended. A forced promotion lost 924 of 1,020 confirmed transfers, which were intact on its disk.

**Cause.** The reuse never read the frame at the cut.

**Fix and cost.** Those of [a later frame](bug-transient-read-error-ends-reuse.md).

**Test.** `QuarantinedLogTest.RetryReadsTheFrameAtTheCutOnceItIsIntact`.

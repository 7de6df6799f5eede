# A repeated read of the frame at a cut blocked a rebuild

**Who found it.** A model-labelled tester of [the attempt to reuse that frame](ended-error-at-cut-is-not-reused.md), which caused it.

**How it showed.** During a link outage, the only remote member read the sector at its cut again, and each read failed after 15 s. When the link returned, its rebuild's restart and so the writes waited for that read.

**Cause.** A restart joins the read threads.

**Fix and cost.** That attempt is undone.

**Test.** `QuarantinedLogTest.DoesNotReadTheFrameAtTheCut`.

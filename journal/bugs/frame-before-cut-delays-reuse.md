# A read of the frame before a cut delayed the reuse

**Who found it.** A model-labelled tester of the reuse of quarantined log.

**How it showed.** A member supplied the damaged frame during that slow read, and `main` was destroyed. A forced promotion lost 1,199 of 1,340 confirmed transfers, as without any reuse.

The cause, the fix and the test, `QuarantinedLogTest.DoesNotReadTheFrameBeforeTheCut`, are those of [the blocked rebuild](frame-before-cut-blocks-rebuild.md).

# A read of the frame before a cut blocked a rebuild

**Who found it.** A model-labelled tester of the [reuse of quarantined log](only-remote-node-cuts-without-fetch.md#reuse-after-the-cut), which caused it.

**How it showed.** The last intact frame shared the cut's sector, whose reads failed after 15 s. The restart after a rebuild, and so the writes, waited 12 s.

**Cause.** The reuse compared that frame with its quarantined copy, although no frame can follow it there.

**Fix.** It skips a cut at which the log ends.

**Cost.** None. A later frame that starts in the bad sector is still read, and a restart [waits for that read](quarantined-sector-blocks-rebuild.md).

**Test.** `QuarantinedLogTest.DoesNotReadTheFrameBeforeTheCut`.

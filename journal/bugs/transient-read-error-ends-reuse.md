# A read error of a few seconds ended the reuse of quarantined log

**Who found it.** A model-labelled tester of [the fix for a blocked restart](quarantined-sector-blocks-rebuild.md), which caused it.

**How it showed.** After the loss of `main`, a quarantined sector of the only remote member failed for 2.5 s. The reuse stopped there, and a forced promotion lost 631 of 1,225 confirmed transfers.

**Cause.** A frame that had failed twice was never read again.

**Fix.** Once nothing has extended the log for 2 s, the node reads such a frame again, once a second.

**Cost.** If a later frame has a bad sector, then while the log does not grow, a stop or a restart can wait for one failed read.

**Test.** `QuarantinedLogTest.RetryReadsAFrameWhoseErrorsHaveEnded`. Only the reproduction covers the timing.

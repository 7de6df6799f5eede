# A read of a quarantined bad sector blocked a restart

- **Found by** a model-labelled tester of the [reuse of quarantined log](only-remote-node-cuts-without-fetch.md#reuse-after-the-cut), which caused it.
- **Showed.** dr1, the only remote member, cut its log at a sector whose reads failed after 15 s, and needed a rebuild. Writes resumed after 60 s instead of 1.5 s.
- **Cause.** The reuse first read the frame at the cut, which is known to be damaged. `BadBlockReader` repeated the read three times, and the restart that installs the checkpoint joins the read threads.
  During a link outage, the four reads were repeated without end.
- **Fix.** `QuarantinedLog` never reads the frame at a cut's X from that cut's files, and a call ends at its first failed read. After one, it reads that segment frame by frame, at most 256 in a call, and abandons a frame that has failed twice.
- **Cost.** The frame at X is [not reused if its error ends](ended-error-at-cut-is-not-reused.md). A later one is [read again](transient-read-error-ends-reuse.md) once the log has not grown for 2 s.
- **What remains.** A stop or a restart can wait for one failed read. A read that never returns blocks them, as one of the live log does.
- **Tests.** `DoesNotReadTheFrameAtTheCut` and `StopsReadingAFrameThatHasFailedTwice` of `QuarantinedLogTest`.

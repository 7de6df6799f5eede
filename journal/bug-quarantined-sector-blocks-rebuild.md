# A read of a quarantined bad sector blocked a restart

- **Found by** a model-labelled tester of the [reuse of quarantined log](bug-only-remote-node-cuts-without-fetch.md#reuse-after-the-cut), which caused it.
- **Showed.** dr1, the only remote member, cut its log at a sector whose reads failed after 15 s, and needed a rebuild. Writes resumed after 60 s instead of 1.5 s.
- **Cause.** The reuse first read the frame at the cut, which is known to be damaged. `BadBlockReader` repeated the read three times, and the restart that installs the checkpoint joins the read threads.
  During a link outage, the four reads were repeated without end.
- **Fix.** `QuarantinedLog` never reads the frame at a cut's X from that cut's files, and a call ends at its first failed read. After one, it reads that segment frame by frame, at most 256 in a call, and abandons a frame that has failed twice.
- **Cost.** If the error at X has ended, or a frame has failed twice, the catch-up must still supply that frame and the next one.
- **What remains.** A stop or a restart can wait for one failed read: of a second bad sector, or of the first if the log ends with a later frame that starts in it. A read that never returns blocks them, as one of the live log does.
- **Tests.** `DoesNotReadTheFrameAtTheCut` and `StopsReadingAFrameThatHasFailedTwice` of `QuarantinedLogTest`.

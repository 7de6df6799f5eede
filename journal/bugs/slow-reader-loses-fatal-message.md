# A fatal message was lost behind a full log queue

**Who found it.** The CI: `FatalMessageFollowsTheCountOfDroppedLines` failed once with ThreadSanitizer, on a host with a load average of 150.

**How it showed.** The process aborted before it had written the message of its failed check.

**Cause.** It waited 1 s for up to 4,096 queued lines, even while standard error accepted them.

**Fix.** It waits while lines are being written, for at most 10 s. A blocked standard error still ends the wait after a second without progress.

**Cost.** With a slow reader, a process can take up to 10 s to end.

**Test.** `JsonLogDeathTest.FatalMessageReachesASlowReader`.

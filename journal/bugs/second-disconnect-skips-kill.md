# A second `disconnect()` did not wait for the kill that the first began

**Who found it.** A model-labelled tester of [the kill at a disconnection](proxy-runs-write-of-ended-program.md).

**How it showed.** A signal handler called `disconnect()`, and the main task then awaited `disconnect()` and called `process.exit()`. A write that a proxy held undid the successor's confirmed `SET`, with both JavaScript clients.

**Cause.** The first call reset the count of unanswered requests, so the second found nothing to wait for.

**Fix.** A connection keeps the promise of its kill, and every call awaits it. A kill that fails is not repeated, so that an exit takes at most 2 s.

**Cost.** None.

**Test.** `test_second_disconnect_waits_for_the_kill_of_the_first`.

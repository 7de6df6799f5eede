# The exit hook killed a daemon thread's healthy connection

**Who found it.** A model-labelled tester of the examples.

**How it showed.** A logging handler wrote from a daemon thread, and was flushed at exit. Without any fault, the thread got `ConnectionError`,
the program hung, and 1 or 2 of 20 records were stored.

**Cause.** The fix of [exit-does-not-kill-held-write](exit-does-not-kill-held-write.md) killed each connection on which a daemon thread awaited a reply, while that thread and later exit handlers still ran.

**Fix and cost.** That fix was removed, and its bug is open again. The hook is an `atexit` hook, and kills only closed connections.

**Test.** `test_exit_hook_keeps_the_connection_of_a_daemon_thread`.

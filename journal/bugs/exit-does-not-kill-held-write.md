# Some normal exits of redis-py programs send no CLIENT KILL (open)

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A proxy held a `SET` of a `multiprocessing` worker, or of a daemon thread. The program ended normally, and the write undid its successor's.

**Cause.** The partial fix of [proxy-runs-write-of-ended-program](proxy-runs-write-of-ended-program.md) is an `atexit` hook, which a forked worker
does not run. It also covers only closed connections.

**Failed attempt.** A `multiprocessing` finalizer, which each process registered with its first connection, also killed the connections on which a daemon thread awaited a reply.
It [killed healthy writes](exit-hook-kills-daemon-write.md), [broke readers](exit-hook-breaks-daemon-threads.md) and [missed some workers](exit-hook-lost-in-forkserver-worker.md), so it was removed.

**No fix.** This is a case of that open bug.

**Test.** The cases `worker` and `daemon-thread` of `test_write_missed_by_the_exit_hook_does_not_follow_a_successor` are expected to fail.

# A forkserver worker sends no CLIENT KILL at its exit (open)

**Who found it.** A model-labelled tester of the examples.

**How it showed.** A `forkserver` worker's main module connected at import. A proxy held the worker's `SET`, the worker returned, and the write undid its successor's.

**Cause.** The fix of [exit-does-not-kill-held-write](exit-does-not-kill-held-write.md) registered a finalizer once for each process, and `multiprocessing` clears the finalizers after that import.
That fix was removed. The `atexit` hook runs in no `fork` or `forkserver` worker, because they end with `os._exit`.

**No fix.** This is a case of [proxy-runs-write-of-ended-program](proxy-runs-write-of-ended-program.md).

**Test.** The case `worker` of `test_write_missed_by_the_exit_hook_does_not_follow_a_successor` is expected to fail. It uses `fork`.

# After a refused MULTI, the commands of the same tick ran unqueued

**Who found it.** A model-labelled tester of [that refusal](bug-node-redis-abandoned-multi-drops-writes.md), which caused it for node-redis.

**How it showed.** A program sent `MULTI`, `SET` and `EXEC` through `runWithRetry` in one `Promise.all`. The `SET` committed, although its watched key had changed.

**Cause.** `runWithRetry` was an async function, so the refusal only rejected its promise.

**Fix.** It throws synchronously.

**Cost.** `.catch()` on its result does not see that error. A program that catches or defers it, and goes on, still runs its next commands one by one.

**Test.** `test_refused_multi_stops_the_commands_of_the_same_tick`.

# After a refused MULTI, the commands of the same tick ran unqueued

**Who found it.** A model-labelled tester of [that refusal](node-redis-abandoned-multi-drops-writes.md), which caused it for node-redis.

**How it showed.** A program sent `MULTI`, `SET` and `EXEC` through `runWithRetry` in one `Promise.all`. The `SET` committed, although its watched key had changed.

**Cause.** `runWithRetry` is an async function, so the refusal only rejected its promise.

**Failed attempt.** A synchronous throw crashed three reproductions that handle the refusal with `.catch()`.

**Fix.** After a `MULTI`, `runWithRetry` refuses that client's commands until the next microtask.

**Cost.** Another task's command in that tick is refused too. A program that ignores the error and sends its next commands later still runs them one by one.

**Test.** `test_refused_multi_stops_the_commands_of_the_same_tick`.

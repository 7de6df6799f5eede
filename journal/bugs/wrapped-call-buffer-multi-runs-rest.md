# After a refused MULTI, commands through a wrapper of `callBuffer` ran unqueued

**Who found it.** A model-labelled tester of [the same fix for `runWithRetry`](node-redis-refused-multi-runs-rest.md).

**How it showed.** `MULTI`, `SET` and `EXEC` went out in one tick through an async wrapper. The `SET` committed although its watched key had changed, with both libraries.

**Cause.** Only `runWithRetry` refused the rest of the tick.

**Fix.** Both clients share that guard.

**Cost.** The same as there, so a command directly after a synchronous `catch` is refused too. The ioredis example's refusal is now a `TypeError`.

**Test.** `test_refused_multi_stops_the_commands_of_the_same_tick`.

# redis-py repeated a transaction that had committed

**Who found it.** A model-labelled tester of the clients.

**How it showed.** While both `dr` nodes paused for 2.8 s, `transaction()` lowered a limit of 100 by 30 twice, and returned
success.

**Cause.** redis-py turns a timeout or a lost connection during a watched `EXEC` into `WatchError`, which `transaction()` takes as
"no effect".

**Fix.** The examples' `Client`, blocking and asyncio, raises the underlying error from `execute()`, as for an `EXEC` without a
watch. ioredis and node-redis report the connection's error already.

**Rejected.** A timeout above `commit_timeout` does not cover a crash, and keeps the client on a silent primary.

**Cost.** A connection that was lost before `EXEC` was sent, and a `READONLY` reply, are also reported as connection errors, where
`transaction()` used to retry.

**Tests.** `test_redis_py_repeats_only_a_transaction_that_had_no_effect`, with redis-py 4.3.4. Version 7 was not run.

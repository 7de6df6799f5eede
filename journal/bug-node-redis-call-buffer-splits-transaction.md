# The node-redis example split a transaction, and lost a WATCH

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With `MULTI` or `WATCH` sent through `callBuffer` before a switchover, a credit committed without its debit, and an `EXEC` overwrote a confirmed write.

**Cause.** `callBuffer` replaces a closed client before each command, without an error.

**Fix.** The commands from `MULTI` to `EXEC` stay on one client. If it fails, they return `QUEUED` and only the `EXEC` throws, because `runWithRetry` would repeat
a failed command outside the transaction. After a `WATCH`, a new client first sends one without keys, as [ioredis does](bug-ioredis-exec-loses-watch.md).
The redis-py examples had the same flaw. They refuse both commands outside `pipeline()`, where the pool never promises one connection.

**Rejected.** Refusing `MULTI` in `callBuffer`: a transaction whose commands are sent in one tick is correct, and the rest of it would have run unqueued.

**Cost.** A program that abandons such a watch without `UNWATCH` gets one needless `EXECABORT`.

**Tests.** `test_node_redis_commits_no_transaction_that_lost_its_connection` and `test_redis_py_refuses_multi_and_watch_outside_a_pipeline`.

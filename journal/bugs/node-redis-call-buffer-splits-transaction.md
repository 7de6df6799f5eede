# The node-redis example split a transaction, and lost a WATCH

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With `MULTI` or `WATCH` sent through `callBuffer` before a switchover, a credit committed without its debit, and an `EXEC` overwrote a confirmed write.

**Cause.** `callBuffer` replaces a closed client before each command, without an error.

**Fix.** `callBuffer` throws a `TypeError` for `MULTI`, synchronously, so that the commands after it in the same tick are not sent.
After a `WATCH`, a new client first sends one without keys, as [ioredis does](ioredis-exec-loses-watch.md).
The redis-py examples had the same flaw. They refuse both commands outside `pipeline()`, where the pool never promises one connection.

**Failed attempt.** Keeping the commands from `MULTI` to `EXEC` on one client, with `QUEUED` as the reply after a failure. It [dropped later writes](node-redis-abandoned-multi-drops-writes.md),
and [`disconnect()` still split a transaction](node-redis-disconnect-splits-transaction.md).

**Cost.** A program that abandons such a watch without `UNWATCH` gets one needless `EXECABORT`.

**Tests.** `test_node_redis_refuses_a_separate_multi`, `test_node_redis_commits_no_transaction_that_lost_its_connection` and `test_redis_py_refuses_multi_and_watch_outside_a_pipeline`.

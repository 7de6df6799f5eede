# On a shared JavaScript client, another task's EXEC ended the WATCH

**Who found it.** A model-labelled tester of the clients.

**How it showed.** One task watched a counter, a second ran an unrelated `MULTI` on the same ioredis or node-redis client, and
the first task's `EXEC` then overwrote a confirmed `INCRBY`. The manual advised both uses.

**Cause.** As in Redis, any `EXEC` ends every watch of its connection. The examples did not notice.

**Fix.** `watch_guard.js` records each `WATCH` in the calling task's `AsyncLocalStorage` context, and counts the commands that end the
connection's watches. It rejects a transaction whose watch has ended with `WatchError`. The transaction is not sent, because
its `EXEC` would end the other tasks' watches, and two tasks could abort each other without end. A context is inherited by
tasks that start in the same tick, and does not always reach the caller of a nested function. So the guard also compares the keys
that a transaction names. The manual now asks for a client of its own.

**Rejected.** Counting `WATCH` and `EXEC` without a task's identity: the commands of three tasks can equal those of one correct task.
Refusing `WATCH` on every client that is not declared exclusive: it breaks each program that follows the manual.

**What remains.** The libraries give a command no owner, so the guard is not exact. It misses a task whose `WATCH` is in a nested
function after an `await` if another such task watches the same key, and one whose inherited watch is taken by a transaction
on the watched key. A client of its own has neither case.

**Cost.** After a watched transaction that names no watched key, the task's next transaction on such a key gets one `WatchError`, unless `WATCH`
or `UNWATCH` precedes it. A retry after an abandoned `WATCH` can cause one too. The first `WATCH` enables Node.js's async hooks.

**Tests.** `test_transaction_is_refused_if_another_task_ended_its_watch`, `test_concurrent_tasks_on_one_client_lose_no_increment`, and
`test_consecutive_transactions_of_one_task_are_not_refused` for correct programs.

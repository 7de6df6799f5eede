# On a shared JavaScript client, another task's EXEC ends the WATCH (partly open)

**Who found it.** A model-labelled tester of the clients.

**How it showed.** One task watched a counter, a second ran an unrelated `MULTI` on the same ioredis or node-redis client, and
the first task's `EXEC` then overwrote a confirmed `INCRBY`. The manual advised both uses.

**Cause.** As in Redis, any `EXEC` ends every watch of its connection. The examples did not notice.

**Fix, in part.** `watch_guard.js` records each `WATCH` in the sender's `AsyncLocalStorage` context, and counts the commands that end the
connection's watches. If a context without the record ended the watch, the next transaction of a context with it gets `WatchError`.
That transaction is not sent, because its `EXEC` would end the other tasks' watches, and two tasks could abort each other without end.
The manual now asks for a client of its own.

One task, meaning one chain of awaited calls, is never refused. Every function that runs between a `WATCH` and a transaction
with its record has that record too, so whichever of them ends the watch also clears the record.

## What remains

The libraries give a command no owner. The guard misses:

- A watch that is ended by a context that inherited it: the same function, its callers, or a task that they start after the `WATCH`.
  A task that starts before the sender yields is caught if it sends its own `WATCH`, `UNWATCH` or transaction before its first `await`.
- A `WATCH` in a nested function after an `await`. Its record does not reach the caller.
- On Node.js 18 and 20, possibly the process's first `WATCH`: tasks that were already waiting can inherit it.

**Why no guard can catch them all.** The tester's script plays both tasks in one function: `WATCH counter`, a transaction on another key,
and a transaction on `counter`. One correct task sends the same commands from the same context when it writes a key that depends on
`counter`, and later sets `counter` unconditionally. A guard that refuses the first refuses the second, so that script still fails.

**Failed attempt.** The first guard also compared the keys that a transaction names, and passed the script. It
[refused correct programs](bug-watch-guard-refuses-exclusive-client.md), [missed sibling tasks](bug-watch-guard-misses-sibling-task.md)
and [leaked](bug-watch-guard-leaks-closed-clients.md).

**Rejected.** Counting `WATCH` and `EXEC` without a task's identity: the commands of three tasks can equal those of one correct task.
Refusing `WATCH` on every client that is not declared exclusive: it breaks each program that follows the manual.

**Cost.** The first `WATCH` enables Node.js's async hooks. A task that hands its `EXEC` to an older context, such as a queue's worker,
counts as two tasks, and its next transaction gets one `WatchError`.

**Tests.** `test_transaction_is_refused_if_another_task_ended_its_watch` and `test_concurrent_tasks_on_one_client_lose_no_increment`.
`test_transaction_is_refused_if_its_context_does_not_show_the_ended_watch` is expected to fail.

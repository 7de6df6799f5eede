# On a shared JavaScript client, another task's EXEC ends the WATCH (open)

**Who found it.** A model-labelled tester of the clients.

**How it showed.** One task watched a counter, a second ran an unrelated `MULTI` on the same ioredis or node-redis client, and
the first task's `EXEC` then overwrote a confirmed `INCRBY`. The manual advised both uses.

**Cause.** As in Redis, any `EXEC` ends every watch of its connection. The examples do not notice.

**No fix.** The manual asks for a client of its own for each task with a `WATCH`. Two guards were tried. Each refused correct programs, so both were removed.

**First failed attempt.** A guard recorded each `WATCH` in the sender's `AsyncLocalStorage` context, compared the keys that a transaction names, and rejected
a transaction whose watch had ended. It passed the tester's script, but [refused a task on its own client](watch-guard-refuses-exclusive-client.md),
[missed sibling tasks](watch-guard-misses-sibling-task.md) and [leaked](watch-guard-leaks-closed-clients.md).

**Second failed attempt.** The guard used only command names and contexts. It failed that script, and refused [a task that uses callbacks](watch-guard-refuses-callback-task.md)
and [tasks that use a pooled client in turn](watch-guard-refuses-pooled-client.md).

**Why no exact guard is possible.** The libraries give a command no owner, and an async context is not a task: tasks inherit one context, and one task can span several.
The tester's script plays both tasks in one function: `WATCH counter`, a transaction on another key, and a transaction on `counter`. One correct task sends the same
commands from the same context when it writes a key that depends on `counter`, and later sets `counter` unconditionally. A guard that refuses the first refuses the second.
The node receives the same bytes in both cases too.

**Rejected.** Counting `WATCH` and `EXEC` without a task's identity: the commands of three tasks can equal those of one correct task.
Refusing `WATCH` on every client that is not declared exclusive: it breaks each program that follows the manual.

**Test.** `test_transaction_is_refused_if_another_task_ended_its_watch` is expected to fail.

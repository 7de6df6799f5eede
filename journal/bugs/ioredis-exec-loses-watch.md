# ioredis ran an EXEC without its WATCH

**Who found it.** A model-labelled tester of the clients.

**How it showed.** After `WATCH`, `GET`, a switchover and another client's confirmed `SET`, the example's `EXEC` overwrote that
write, without an error.

**Cause.** A watch belongs to its connection, every new epoch closes the primary's connections, and ioredis reconnects silently.
The node cannot tell such an `EXEC` from one that never had a watch.

**Fix.** The example's `FailoverClient` remembers the socket of an open `WATCH`. On another socket it first sends a `WATCH`
without keys, which the node refuses, so the next `EXEC` gets `EXECABORT`. It also throws on a `MULTI` outside a pipeline, whose
later commands would run unqueued after a reconnection. redis-py had [a similar bug](redis-py-exec-loses-watch.md), and the node-redis example
never reconnects a client.

**Rejected.** Rejecting only the `EXEC` in the client would leave the connection inside `MULTI`.

**Cost.** A program that abandons a watch without `UNWATCH` gets one needless `EXECABORT`. Programs that do not use the example's
client need their own guard.

**Tests.** `test_ioredis_exec_fails_if_its_watch_was_on_another_connection`.

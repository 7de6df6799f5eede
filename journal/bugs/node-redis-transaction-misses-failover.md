# node-redis transactions stayed on a silent primary

**Who found it.** A model-labelled tester of the fixes to clients.

**How it showed.** With the primary paused, `WATCH` and `EXEC` on `getClient()` timed out for all 35 s observed after the failover.

**Cause.** Only `callBuffer` started discovery after a timeout, and a client that timed out stays ready.

**Fix.** `PrimaryConnection` observes the errors of every command, transaction and pipeline of its client. A timeout, `READONLY` or
`REDIRECT` starts discovery; a `WatchError` does not.

**Rejected.** A periodic `PING` misses a `REDIRECT`, and would join a `MULTI` that a program sends as separate commands.

**Cost.** node-redis has no event for a failed request, so the example wraps `sendCommand` and two internal methods of version 6.4.
node-redis's own `duplicate()` stays with one node; a second connection needs a second `PrimaryConnection`.

**Tests.** `test_node_redis_leaves_a_silent_primary_after_any_kind_of_request`.

# node-redis requests with a short `AbortSignal` stayed on a silent primary

**Who found it.** A model-labelled tester of the fixes to promotion and the example clients.

**How it showed.** With a signal of 1 s on every request, the example got only `AbortReadError` for 35 s after a failover.

**Cause.** The abort ended each request before its timeout of 2 s, and only a timeout started discovery.

**Fix.** An aborted read is followed by a `PING` without a signal, whose timeout starts discovery.

**Cost.** One `PING` for each such abort.

**Test.** `test_node_redis_leaves_a_silent_primary_after_any_kind_of_request`.

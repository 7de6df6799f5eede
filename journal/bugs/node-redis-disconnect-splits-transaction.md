# disconnect() split a transaction of the node-redis example

**Who found it.** A model-labelled tester of the fixes to writes and clients.

**How it showed.** A shutdown handler awaited `disconnect()` while a task was between `MULTI` and `EXEC`. A credit committed without its debit.

**Cause.** `disconnect()` cleared the record of the open `MULTI`, so the next command reconnected and ran unqueued.

**Fix and cost.** `callBuffer` [refuses `MULTI`](node-redis-abandoned-multi-drops-writes.md). `multi()` sends a whole transaction on one client.

**Tests.** `test_node_redis_refuses_a_separate_multi`.

# node-redis's duplicate() committed part of a transaction

**Who found it.** A model-labelled tester of the clients.

**How it showed.** On `duplicate()` of the example's client, a transaction with a `BigInt` argument threw `TypeError`, and
committed its debit without the credit. A sparse argument array passed the check on any client.

**Cause.** The fix of [node-redis-commits-part-of-transaction](node-redis-commits-part-of-transaction.md) patched one instance, and `flatMap` skips holes.

**Fix.** The check is on `RedisClient.prototype`, which also serves `duplicate()` and `createPool()`, and it reads holes as `undefined`.
A `WATCH` stays in place after the `TypeError`, so that a corrected transaction is still guarded.

**Cost.** The check applies to every node-redis client of the process.

**Test.** `test_node_redis_validates_the_transactions_of_derived_clients`.

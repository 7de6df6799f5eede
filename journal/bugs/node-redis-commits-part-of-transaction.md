# node-redis committed part of a transaction

**Who found it.** A model-labelled tester of the clients.

**How it showed.** The tester suspected it from node-redis's source. A `multi()` with a `BigInt` argument in one command failed with a
`TypeError`, and its other command took effect.

**Cause.** node-redis skips a command that it cannot encode, and sends the rest with the `EXEC`.

**Fix.** `PrimaryConnection` checks a transaction's arguments before it sends any.

**Cost.** None.

**Tests.** `test_node_redis_sends_no_part_of_a_transaction_that_it_cannot_encode`.

# After an abandoned MULTI, the node-redis example dropped writes

**Who found it.** A model-labelled tester of the fixes to writes and clients.

**How it showed.** A program sent `MULTI` through `callBuffer` and closed the client. Every later `TRANSFER` returned `QUEUED`, and none was sent.

**Cause.** The first fix of [a split transaction](node-redis-call-buffer-splits-transaction.md) tracked the open `MULTI` in `callBuffer`, and returned `QUEUED` for
each failed command until an `EXEC`, `DISCARD` or `RESET`.

**Fix.** That state is removed. `callBuffer` throws a `TypeError` for `MULTI`. `WATCH` stays allowed, as with ioredis: its guard can only fail an `EXEC`.

**Cost.** A program that sent `MULTI` this way must use `multi()` of `getClient()`. If it ignores the error, its next commands run one by one.

**Tests.** `test_node_redis_refuses_a_separate_multi`.

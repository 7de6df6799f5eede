# node-redis rounded amounts above 2^53

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With the documented settings, a balance of 1000000000000000030 was returned as 1000000000000000000.

**Cause.** node-redis decodes integers as doubles, and the documented settings had no type mapping. The node's reply is exact.

**Fix.** `node_redis_client.js`, to which the manual now links, maps numbers to strings. The tester's script has a copy of the old
settings, so it still shows the rounding; with that one mapping added, it passes.

**Rejected.** Sending large integers as RESP3 big numbers would protect node-redis without a setting. But a field's type would
then depend on its value, which can break typed clients that work today, and RESP2 has no such type.

**Cost.** A program with the old settings must add the mapping.

**Tests.** The node-redis example and its test were removed in 0.4.0. `test_read_own_write` checks a balance above 2^53 through the ioredis example.
See [why the server cannot do more](../decisions/limits-outside-the-server.md#rounded-amounts).

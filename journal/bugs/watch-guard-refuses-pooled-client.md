# The WATCH guard refused tasks that used a pooled client in turn

**Who found it.** A model-labelled tester of the examples.

**How it showed.** A task sent `WATCH`, wrote nothing, and released the client without `UNWATCH`. After another task's transaction, its next `WATCH` was intact,
but its transaction got `WatchError`, with ioredis and node-redis.

**Cause.** The second guard took the new `WATCH` for an extension of the ended one.

**Fix and cost.** The guard was removed, so [shared-client-loses-watch](shared-client-loses-watch.md) is open.

**Test.** `test_tasks_that_use_a_pooled_client_in_turn_are_not_refused`.

# node-redis's discovery blocked the event loop

**Who found it.** A model-labelled tester of the clients.

**How it showed.** A process with 32 `PrimaryConnection`s resumed 7 to 54 s after the cluster.

**Cause.** `createClient` builds a class whenever its options differ from the last call's, which takes 60 to 95 ms. The example
called it for each monitor in each attempt.

**Fix.** The example builds the class once, with `RedisClient.factory`. The 32 connections resume within 0.6 s.

**Cost.** The client lacks the methods of Redis's modules, which no node serves.

**Tests.** `test_node_redis_builds_its_client_class_once`.

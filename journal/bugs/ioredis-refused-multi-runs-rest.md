# With ioredis too, the commands after a refused MULTI ran unqueued

**Who found it.** A model-labelled tester of the example clients.

It showed [as with node-redis](node-redis-refused-multi-runs-rest.md), but was older. It has the same cause and fix.

**Test.** `test_refused_multi_stops_the_commands_of_the_same_tick`.

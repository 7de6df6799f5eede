# With ioredis, a pipeline in the tick of a refused MULTI still runs

**Who found it.** A model-labelled tester of [the fix for auto-pipelining](auto-pipelined-multi-runs-rest.md).

**How it showed.** A program sent a separate `MULTI`, did not await its refusal, and sent a `SET` in an explicit pipeline. The `SET` committed although its watched key had changed (3 of 3 runs).

**Cause.** The guard does not check pipelines, so that a `multi()` after the refusal works.

**Attempts.** Three guards each closed one route: [`runWithRetry`](node-redis-refused-multi-runs-rest.md), [a wrapper](wrapped-call-buffer-multi-runs-rest.md) and auto-pipelining. Refusing pipelines without `multi()` in that tick was not tried.

**Avoidance.** Use `multi()`, as the manual says.

**Test.** `test_refused_multi_stops_a_pipeline_of_the_same_tick` is expected to fail.

**Outcome in 0.4.0.** The guard that refused `MULTI` was part of the failover wrapper, which the [gateway](../decisions/gateway.md) replaced. Nothing refuses a separate `MULTI` any more, and a gateway answers it even without a primary. `test_unawaited_multi_queues_a_pipeline_of_the_same_tick` replaces the test.

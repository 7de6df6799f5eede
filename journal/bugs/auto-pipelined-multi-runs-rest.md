# With auto-pipelining, the commands after a refused MULTI ran unqueued

**Who found it.** A model-labelled tester of [the guard for that tick](wrapped-call-buffer-multi-runs-rest.md).

**How it showed.** With ioredis's `enableAutoPipelining`, `MULTI` was refused, but the `SET` of the same tick committed although its watched key had changed.

**Cause.** Auto-pipelining sent it later, in a pipeline, which the guard does not check.

**Fix.** A `MULTI` that the client refuses turns auto-pipelining off until the next microtask.

**Cost.** A `duplicate()` in that tick stays without auto-pipelining. [Two routes](refused-multi-runs-explicit-pipeline.md) remain.

**Test.** `test_refused_multi_stops_the_commands_of_the_same_tick`.

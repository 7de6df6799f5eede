# Open: auto-pipelining still runs the commands after a MULTI that `runWithRetry` refuses

**Who found it.** A model-labelled tester of [the fix for auto-pipelining](auto-pipelined-multi-runs-rest.md).

**How it showed.** The `MULTI` went through `runWithRetry`, and a direct `SET` of the same tick committed (3 of 3 runs).

**Cause.** `runWithRetry` refuses before the client can turn auto-pipelining off. Doing that in the shared guard was not tried.

It is a case of [the open bug on pipelines](refused-multi-runs-explicit-pipeline.md), and of its test, `test_refused_multi_stops_a_pipeline_of_the_same_tick`.

# With auto-pipelining, ioredis sent a lone MULTI

**Who found it.** A model-labelled tester of the clients.

**How it showed.** The tester suspected it from ioredis's source. `call("MULTI")` passed the example's check, so after a reconnection the following
commands could have run outside the transaction.

**Cause.** ioredis keeps only the lower-case name out of automatic pipelines, and the example allows `MULTI` in a pipeline.

**Fix.** The example lists `MULTI` in `autoPipeliningIgnoredCommands`. A name in mixed case still passes.

**Cost.** None.

**Tests.** `test_ioredis_refuses_a_lone_multi_with_auto_pipelining`.

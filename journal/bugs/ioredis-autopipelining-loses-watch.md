# With auto-pipelining, the ioredis example ran an `EXEC` without its `WATCH`

**Who found it.** A model-labelled tester of the fixes to promotion and the example clients.

**How it showed.** With `enableAutoPipelining`, a transaction whose `WATCH` preceded a switchover overwrote a confirmed `SET`.

**Cause.** The guard that fails such a transaction was sent with `call()`, which auto-pipelining defers until after the `EXEC`.

**Fix.** It is sent with `sendCommand`. **Cost.** None.

**Test.** `test_ioredis_exec_fails_after_a_reconnection_with_auto_pipelining`.

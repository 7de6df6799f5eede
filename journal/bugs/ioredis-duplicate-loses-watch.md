# An ioredis duplicate ran an EXEC without its WATCH

**Who found it.** A model-labelled tester of the fixes to clients.

**How it showed.** On `connectPrimary().duplicate()`, an `EXEC` after a switchover overwrote another client's confirmed `SET`.

**Cause.** ioredis's `duplicate()` constructs a plain `Redis`, which has none of [the guards](ioredis-exec-loses-watch.md) of
`FailoverClient`.

**Fix.** `FailoverClient` overrides `duplicate()`. It costs nothing.

**Tests.** `test_ioredis_exec_fails_if_its_watch_was_on_another_connection`, with the duplicate.

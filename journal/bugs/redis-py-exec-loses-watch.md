# redis-py ran an EXEC without its WATCH

**Who found it.** A model-labelled tester of the clients.

**How it showed.** A read inside `transaction()` timed out or was cancelled, and the program repeated it. The `EXEC` then overwrote
another client's confirmed write.

**Cause.** The connection was closed while the pipeline still counted as watching: a cancellation does not reset it, and after a
timeout the reset's own `UNWATCH` timed out. The next command reconnected without an error.

**Fix.** The example's `Pipeline` raises `WatchError` for any command or `EXEC` once its watching connection is closed.

**Cost.** None.

**Tests.** `test_redis_py_exec_fails_if_its_watch_was_on_another_connection`.

# A redis-py WATCH conflict raised an unrelated connection error

**Who found it.** A model-labelled tester of the fixes to clients.

**How it showed.** Inside an `except redis.ConnectionError` block, `transaction()` raised that block's error after a conflict, so a
definite abort looked like an unknown outcome.

**Cause.** [An earlier fix](redis-py-watch-error-after-commit.md) raised the `__context__` of a `WatchError`, which Python also
sets to the exception that a caller is handling.

**Fix.** `expose_connection_error` ignores the exception that was being handled when `execute()` began. It costs nothing.

**Tests.** `test_redis_py_reports_a_conflict_inside_a_handler_of_a_connection_error`, blocking and asyncio, with redis-py 4.3.4.

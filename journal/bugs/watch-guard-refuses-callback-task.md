# The WATCH guard refused an ioredis task that used callbacks

**Who found it.** A model-labelled tester of the examples.

**How it showed.** One task on its own client passed a callback to `watch()`. Every second transaction got `WatchError`.

**Cause.** ioredis attaches the callback before the guard recorded the `WATCH` in the caller's async context. The callback's `EXEC` thus counted as another task's.

**Fix and cost.** The guard was removed, so [shared-client-loses-watch](shared-client-loses-watch.md) is open.

**Test.** `test_task_with_callbacks_is_not_refused`.

# The WATCH guard refused one task on its own client

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A task watched two keys and wrote one. Its later, unwatched transaction that named the other key, even as a value, got `WatchError`.

**Cause.** The first fix of [shared-client-loses-watch](shared-client-loses-watch.md) guessed a transaction's owner from its arguments.

**Failed attempt.** A guard that ignored the arguments refused [other](watch-guard-refuses-callback-task.md) correct [programs](watch-guard-refuses-pooled-client.md).

**Fix and cost.** The guard was removed, so [shared-client-loses-watch](shared-client-loses-watch.md) is open.

**Test.** `test_consecutive_transactions_of_one_task_are_not_refused`.

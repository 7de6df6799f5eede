# The WATCH guard refused one task on its own client

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A task watched two keys and wrote one. Its later, unwatched transaction that named the other key, even as a value, got `WatchError`.

**Cause.** The first fix of [shared-client-loses-watch](bug-shared-client-loses-watch.md) guessed a transaction's owner from its arguments.

**Fix.** The guard looks only at command names and async contexts.

**Cost.** It no longer catches shared use whose commands and contexts equal those of one correct task.

**Tests.** `test_consecutive_transactions_of_one_task_are_not_refused` and `test_one_task_is_not_refused_whichever_function_sends_its_commands`.

# Tasks of one Promise.all lost their WATCH despite the guard (open)

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** On a shared client, one task's `UNWATCH` or unrelated transaction ended its sibling's watch. The sibling then overwrote a confirmed `INCRBY`.

**Cause.** `enterWith` also changes the caller's context, so the siblings shared one record, and either cleared it for both.

**Failed attempt.** The second guard left a record pending if a command was sent before the watch's sender yielded. It caught these tasks, but refused correct programs.

**No fix.** The guard was removed, and this is a case of [shared-client-loses-watch](shared-client-loses-watch.md).

**Test.** That bug's expected failure, `test_transaction_is_refused_if_another_task_ended_its_watch`.

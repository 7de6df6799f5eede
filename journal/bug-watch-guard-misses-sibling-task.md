# Tasks of one Promise.all lost their WATCH despite the guard

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** On a shared client, one task's `UNWATCH` or unrelated transaction ended its sibling's watch. The sibling then overwrote a confirmed `INCRBY`.

**Cause.** `enterWith` also changes the caller's context, so the siblings shared one record, and either cleared it for both.

**Fix.** A command that is sent before the watch's sender yields removes the record from its own context, and leaves it pending in the sender's.

**Cost.** One microtask for each watch. [Other shared use](bug-shared-client-loses-watch.md#what-remains) remains open.

**Test.** `test_transaction_is_refused_if_a_sibling_task_ended_its_watch`.

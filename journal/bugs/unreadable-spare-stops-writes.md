# An unreadable block stopped writes while the other remote node was down

**Found by** a model-labelled tester of the fixes to resets. It was a regression of [the handling of read errors at a start](brief-read-error-at-start-cuts-log.md).

**Symptom.** dr2 was down, and dr1 restarted with an unreadable spare, or an unreadable sector in the unused or unapplied part of its last segment. `main` was intact, but writes waited for dr2 or an operator. Nothing was lost.

**Cause.** Each unreadable block that recovery met needed the approval of a whole reset, which includes an intact copy outside `main`.

**Fix.** The node is itself that copy if the log that the cut keeps reaches its write marker, or the end of all confirmed log. That alone left the usual cases: a sector in unapplied log, and an unreadable spare after a crash under load.
There the node now [fetches the rest before it cuts](../decisions/unopened-nodes.md#why-fetching-first-is-safe).

**Cost.** Two peer messages and the file `log/fetched-tail`. The fetch takes 1 MiB per round trip, and disk space for a second copy of the unapplied log. A reset that follows a cut needs an approval of its own.

**Tests.** `test_only_remote_node_rejoins_if_the_cut_keeps_its_confirmed_log`, `test_only_remote_node_fetches_the_log_that_its_cut_may_remove`, `FetchedTailTest`, `LogTailFetcherTest`.

## What remains

The node waits as before if no intact member retains the log at the cut, which the default `min_log_bytes` of 1 GiB makes unusual, or if its state file is damaged too. Neither case was run.

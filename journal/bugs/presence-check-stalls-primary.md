# One `EXEC` with `EXISTS` of a large value stopped all commits

- **Found by** a model-labelled tester of the fixes to reads.
- **Showed** as 4 to 5 s without a commit, and once a failover, after an `EXISTS` that named a 1 MiB value 150,000 times.
- **Cause.** A regression of [the fix for old values](old-values-limit.md). A presence check counted no bytes, but RocksDB still copies the
  value, so nothing ended a repeated prefetch on the core thread.
- **Fix.** The loader counts the values that it discards, for `EXISTS`, `DEL`, `WATCH` and `SET` with `NX` or `XX`.
  - A load on the core thread or an I/O thread stops at its byte limit, which it checks every eight keys, and a worker takes over.
  - Repetitions of a key with a large value reuse its lookup, so a worker's time follows the distinct values.
  - A repeated prefetch counts towards the 4 MiB of work that end a batch.
- **Cost.** Presence checks of many large values take a worker.
- **Tests.** `WorkerRepeatsPresenceChecksOfLargeValues`, `RepeatedPresenceChecksOfAKeyShareItsLookup`, `RepeatedPrefetchesCountTowardsTheWorkOfABatch`.

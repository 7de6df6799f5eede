# A DEL of many large values stopped transfers, and got BUSY at every attempt

**Who found it.** A model-labelled tester of the clients.

**How it showed.** At 40,000 transfers/s with `memory_bytes = 256MiB`, each attempt to delete 4,000 values of 512 KiB stopped all transfers for 0.5 s and got `BUSY`.

**Cause.** The prefetch took seconds, in which the transfers evicted the tail past its position. That made it stale, although none of its keys had changed. The executor's
queue then waited for the repetition, until `max_queue_delay` refused the `DEL`.

**Fix.** The tail records the LSN of its newest key-value write. A prefetch of such keys at or above that LSN is never stale.

**Failed attempt.** An immediate `BUSY` for a stale prefetch of over 100 ms [refused writes that could commit](slow-prefetch-refuses-write-that-committed.md).

**What remained.** If other connections wrote keys during the prefetch, and the tail turned over, the write got `BUSY` at each attempt.
Each attempt delayed all writes by up to `max_queue_delay`, 0.5 s. That is [fixed too](../decisions/stale-prefetches.md): the write waits outside the queue, and its repetition cannot become stale.
A table of LSNs by key hash was considered: thousands of keys collide with thousands of writes at any affordable size.

**Cost.** One comparison for each insert into the tail.

**Tests.** `StalePrefetchTest.TransfersMakeOnlyPrefetchesOfChangedSpacesStale`.
`test_delete_of_cold_values_commits_beside_other_key_writes` was the expected failure, and passes.

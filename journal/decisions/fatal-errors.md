# Which errors may end a process

**Problem.** The failure of an optional part ended the node: [a checkpoint's sync](../bugs/failed-checkpoint-sync-aborts-nodes.md), or [an archive's credentials](../bugs/unreadable-credentials-keep-node-down.md). Such a fault is often common to all nodes.

**Invariant.** Only the log and the live store end a process on an I/O error, through calls whose names say so.

After a failed sync the kernel may have dropped the data, and a second sync would succeed. So each caller of `try_sync` must discard or repeat its writes:

| File | After a failed sync |
|---|---|
| The state file and other small files | Each attempt writes a new temporary file |
| The id filter's journal | The file is closed, and the filter records a gap, as after a failed write |
| A copied store file | The copy resumes at the previous synced step |
| A copied segment | It is removed, also if only its directory's sync failed |
| A checkpoint or a backup | It fails as a whole |

| Other failure | Now |
|---|---|
| A table file that spans two partitions | Corruption, which replaces the store |
| No thread can start, for a flush, a filter's load, a scan of key ranges or a download | The caller does the work itself |
| No thread can start, for a name lookup or `sitelog verify` | That request fails. The log's retry job waits a second |
| Invalid TLS files at a restart within the process | The previous contexts stay |

| Rejected | Why |
|---|---|
| Returning a failed sync of the live store | RocksDB undoes the operation and deletes table files that its manifest may already name |
| Catching `std::bad_alloc` in jobs | RocksDB is not exception-safe, so the store could continue with broken invariants. A restart replays the log |
| A parameter that selects the abort | A default would again decide it silently |

A restart within the process still reads the password files, like any start, and exits if one is unusable.

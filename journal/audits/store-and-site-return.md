# Audit of store checkpoints, the site return, prepared writes and compression

A model-labelled review of the unreleased 0.4.0, by a reviewer who wrote none of the code. It read the code first, and then tried its suspicions on clusters of two to four
real nodes on one overloaded machine. Each scenario ran once. The reviewer compiled nothing, so the proposed fixes were untested when this was written.

## Findings

| | Finding | Evidence | Proposed fix |
|---|---|---|---|
| 1 | With blob payloads and `payload_retention`, `backup` can succeed and write a copy that `restore` refuses. The store deleted payload files below the *applied* expiry. Unlike in 0.3.0, a checkpoint does not block writes, so its copy can lack payloads that have not expired at its position. An archive's checkpoint uses the same call | With a retention of 3 s and the filter's journal stalled for 6 s during the backup, 1 of 3 backups could not be restored. Without the stall, 0 of 40 | Delete below the *durable* expiry, in `write` and after each checkpoint |
| 2 | `log/missing-payloads` stays on a node that already has all the deferred log, because no backfill starts to remove it. By reading, a segment that is lost later then counts as not yet copied instead of as damage | The file remained after a rebuild that kept the old segments, and after a replacement of that node's store | Remove it in `open_missing_log` |
| 3 | If the primary lacks an old payload, the gateway holds `TRANSFER.RESOLVE`, `RESERVATION.GET` and a read-only `EXEC`, although a standby has it. The manual listed only the commands that other nodes answer | No reply within 25 s | [Documented](../../docs/rebuild.md#old-payloads) |
| 4 | If the only holder has lost a segment, the others retry it without end. Their status can show a rate and a remaining time for it, and `can-stop` still says that the holder has it | `copying at 148 B/s, 59 min 17 s left`. The holder showed `LOG DAMAGED`, and no node replaced its store | None; nothing is lost by it |
| 5 | A record of the filter's journal no longer follows from its two positions, because the ids that go to partitions can differ between two attempts. A record from before a crash would hide ids if the next checkpoint ended at the same position, failed to create its journal file, still succeeded, and the node crashed before it had saved the filter again | By reading only | Fixed: [the checkpoint first removes the old journal](../decisions/store-partitions.md#fault-tests), or fails |

## Tried without a finding

| Subject | Scenario | Check |
|---|---|---|
| Ids | 251,640 transfers in all five formats, with mixed case and id times from 2.8 hours early to 2.8 hours late. The cluster started on 0.3.0, and went through an upgrade, a rebuild, a switchover to the rebuilt node, three kills of every node during a backup, and a restore. Each node ended with five partitions | Retries return the first position: 15,000 after each step, and all after the restore. The balance equals the count. `verify` passes |
| Checkpoints | 480,000 transfers and eight power losses of both nodes, which dropped the tracked unsynced writes. Seven followed a stall or a write error in the filter's files, the manifest, a partition or a table file | The same, with 40,000 retries each time |
| Last copy | A node with an old disk, and `log/` on another file system, held the last copy of 48 MiB, and was rebuilt from an incomplete member | `member remove` refused it. Afterwards all four nodes returned every payload |
| Incomplete nodes | Ten kinds of requests to an incomplete primary and its gateway; six restarts of an incomplete standby | No nil and no `TRIMMED`. No status showed that node as complete |
| Compression | Under both values of `payload_storage`: every command with a payload, declines, changes of the dictionary, invalid and oversized dictionaries, a failover, a rebuild, and a restore | Every node returns the client's bytes, and retries get their first replies, also after compression ends |
| Compression with trimming | 2,500 compressed payloads, trimmed from every log by an archive, or by expiry under both values of `payload_storage`; then a rebuild and a restart | Every tenth payload is read on each node: the archive returns the client's bytes, and expired ones say so. All retries get their first replies |
| A change to blob files | The only holder, and in a second run every node, switched to blob files during the backfill | The incomplete nodes replaced their stores, one of them twice, and returned every payload |
| Prepared writes | `TRANSFER.SETTLE` of a payment, a batch, a return, a decline, a declined reservation and an unknown id | Each is refused |

## Read without a finding

- The order of pending runs, partition index, filter and RocksDB snapshot in `create_snapshot`. A lookup compares only ids, so no clock takes part in it. No command rewrites a transfer's row.
- Log trimming and the backfill's forgetting of ranges, which both use the durable state.
- `execute_prepared_booking` against `execute_transfer` and `end_reservation`.
- The hard links of `keep_old_segments` against the space reclaimer, which truncates only unlinked files. Kept segments are not verified again; only the scrubber finds their damage.

## Not tried

Steps of a node's clock, a backfill while the log is being archived, a restore of compressed payloads from an archive, and high load.

## Log writes without a staging copy

A model-labelled review of commit 9bd977ec, by another reviewer who wrote none of it. It only read the code, and built and ran nothing. It found no defect.

| Question | Read | Result |
|---|---|---|
| Wrong bytes | `write_gatherer.cpp`, `segment_writer.cpp` | The parts are consecutive whole blocks. The last partial block, the fill pattern and the marker are always staged. A failed write leaves the repeated first block intact for the retry. Frames outside the range add nothing, because `Lsn` subtraction saturates |
| A wrong page offset | `receive_arena.cpp`, `get_bulk_page_offset` | The gatherer checks the real address, so a wrong prediction costs only a copy |
| A short `pwritev` | `posix_file_system.cpp` | It resumes at the right vector, byte and file offset, retries `EINTR`, and splits at `IOV_MAX`. After an error, `synced_lsn_` is unchanged |
| Reuse of a buffer | `receive_arena.cpp`, `connection.cpp`, `buffer_pool.cpp`, `Log::flush` | The flush owns its frames until the sync returns. The arena reserves a whole frame before the next read, and moves only incomplete frames, while it holds their source buffer. `data()` completes deferred copies before the write |
| An early acknowledgement | `segment_writer.cpp`, `Log::flush` | The flushed LSN still advances only after the write, `fdatasync` and the sync of the segment's name |
| Lost or reordered sends | `write_pool.cpp`, `connection.cpp` | One `run_next_job` is pending exactly while jobs are queued, and a connection has at most one writer |

Two gaps in the tests:

- A search found no test that forces `pwritev` to return a short count, or passes more than `IOV_MAX` parts. The simulated file system replaces that loop, and `disk_faults.cpp` fails only whole calls.
- On tmpfs the address alignment is 1, so tests and benchmarks there skip the staging copy for every large range. On a disk, only aligned ranges skip it.

Not reviewed: the commit's batching intervals and its catch-up limit.

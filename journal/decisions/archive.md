# Site return, log archive and restore to a time

**Proposal; not built yet.** Figures are *measured elsewhere* or *calculated*. Nothing was run for this entry.

**Principle:** a recovery's proof concerns only log above a store's applied LSN. Background copies and trimming concern only log below it. Neither becomes a condition of a commit.

## A site returns

Old payloads are 94% of a rebuild. For 3.18 TB at 2 Gbit/s, copying only the store takes 12 minutes instead of 3.5 hours (calculated). Under `payload_storage = "blob"` they are in the store, and nothing is gained.

1. `Copier` skips its first step, and an empty node always takes a checkpoint. `CheckpointManifest` lists the payloads' ranges, at frame boundaries.
2. Before `commit_rebuild`, it saves them in the checksummed file `missing-payloads`. `check_copy` and `schedule_payload_repair` accept exactly those gaps. The node keeps its old segments that are on the history, which may be the last copy.
3. The node follows the log and becomes a voter.
4. `PayloadBackfill` fetches the ranges through `FileFetcher`, newest first, at the lowest priority, and through the site's relay so that they cross the link once.
   It checks frames against the history, syncs and inserts the segment, and only then shortens the list. Expired and archived ranges leave it unfetched.

If that file is lost, the gaps count as damage and are repaired. Reads of a gap are redirected or get `TRYAGAIN`, never nil or `TRIMMED`.

`NodeStatus` reports the missing ranges. `member remove`, `can-stop` and a rebuild that discards log require another current holder of every range. `survives_site_loss` is false while a range is in one site only.

## Objects

An object holds whole committed frames. It ends with the first frame that reaches a multiple of 16 MiB, or that writes the meta key `archive_cut`.
The primary logs that key 2 s after the first write since the last boundary, other than of archive keys. Boundaries thus follow from the log, and an idle cluster writes nothing. While nothing can commit, the last 2 s stay unarchived.

```
<cluster id>/<branch>/branch                       parent, fork position, base LSN and chain hash
<cluster id>/<branch>/log/<end LSN / 2^34>/<end LSN>
<cluster id>/<branch>/record/<epoch>-<claim id>    the cluster record at activation
<cluster id>/<branch>/checkpoint/<LSN>-<node>      a manifest, written last
<cluster id>/<branch>/partition/<start time>       exported transfer rows
<cluster id>/file/<SHA-256>                        checkpoint files

object = header block_index zstd_block*            256 KiB of log in each block
header = version cluster branch start_lsn end_lsn first_time last_time previous_chain content_hash checksum
chain  = SHA-256(previous_chain, start_lsn, end_lsn, content_hash)
```

Numbers have a fixed width, so one listing with `start-after` finds the object for an LSN. Hashes cover uncompressed bytes, so zstd versions may differ. The index has each block's offset, checksum and first frame boundary.

One node in each site uploads, preferably a standby, with up to 16 requests in flight. It sends `If-None-Match: *` and `Content-MD5`, retries status 409, and after 200 or 412 reads the object back and compares its content.
A mismatch stops that archive and raises an alert. Safety does not rest on the condition, which SeaweedFS 4.16 reportedly ignored for concurrent writes.

300,000 transfers/s are 650 MB/s or 40 objects/s (calculated). One SeaweedFS stream took 81 to 101 MB/s (measured elsewhere), so incompressible log needs eight. Hashing and compression need about five cores (calculated from assumed speeds).

## The trim record

Uploaders report their contiguous, verified end to the primary. It logs the meta key `archive_state`: the branch, the required site count, and each archive's id, site, start LSN, end LSN and chain hash.
It refuses a report of another branch. A new uploader resumes from this record. The id is stored in the location, so an emptied bucket is a new archive, which counts once it is filled.

`archived_lsn` is the highest LSN that the required sites all hold. `Applier::make_state` removes the archived range from `log_payload_ranges`.
**`trim_log` reads only the durable `StorageState`.** Otherwise a crash would restore the old ranges, and the trimmed segments would count as damage.
It also respects the durable position, `local_log_bytes` and today's pins. Low disk space overrides no archive condition, nor does payload expiry.

Kept segments below the archive's start stay local, and accompany checkpoints. Expired payloads are reported as expired, but remain in the objects until the bucket's lifecycle rule deletes them.

## Branches

A branch is `<epoch>-<claim id>` of `find_last_branch_epoch`. `HistoryId` alone is insufficient, because epoch numbers can repeat after an etcd rollback. An ordinary failover keeps the branch.

A new branch's primary first logs an `archive_state` whose base is the last kept record's `archived_lsn`. The branch uploads again from that base, so no reader cuts a parent's object.
A deposed primary's uploader can only extend the parent. Client writes there beyond the fork are reported as discarded; an unreachable archive makes that report "unknown", and never delays a promotion.

## Interaction with recovery and repair

| Mechanism | Rule | Failure that it prevents |
|---|---|---|
| Tokens | Backfill and trimming change no token, directory id or boot page. An empty node gets new ones as today | A voter loses its proof whenever it trims |
| Tokens | An uploader needs none, but needs `is_on_history`, and reads only below `committed_lsn` | A rolled-back node archives void frames |
| Views | They list neither archives nor completeness. An incomplete node is an ordinary voter, and ranks after complete candidates that can serve | Commits wait for old payloads |
| Recovery quorum | An archive is never a reporter. Its end may serve only as a known commit LSN | A lagging archive "proves" a short log |
| `verified_lsn` | Missing and trimmed ranges lie below the durable position, which is asserted. They never lower it | A returning site never saves a view |
| `LogRepairer` | A listed gap is no damage: no marker, no unrepairable LSN | Backfill triggers further rebuilds |
| `FrameFetcher` | The archive is its last source. Each frame passes `is_on_history`, claim id included | A parent branch's frame overwrites a valid one |
| `FaultyRangeRepairer` | Archived frames may advance `verified_lsn`, but never lower `max_end_lsn` | Acknowledged, unarchived log is given up |
| Uploads | A damaged or missing local frame is fetched, never skipped | Damage reaches the archive |
| Store replacement | Trimming pauses. The new store's ranges, less the kept log, become missing ranges | An older checkpoint expects trimmed segments |

Model the first five rows before building them, with a mutation point for each row.

`ArchiveReader` serves payloads and `LOG.READ` on bounded workers. It verifies the block and then the payload's or frame's checksum, tries the other site, and otherwise gives `TRYAGAIN`.
`archive verify` checks the chain up to the logged hash, and replaces a bad object from the other site, with separate credentials.

## Restore to a time

1. Choose the branch; with several, the operator must. Follow its parents.
2. Find the last frame at or before T by binary search, since version 2 log time never decreases. Version 1 times are untrusted, and need `--position`.
3. Refuse T unless a later frame is archived, and name the last restorable time. Print the transactions on both sides.
4. Fetch that history's newest checkpoint at or below the cut through `FileWriter` and `check_copy`, or start empty if the archive starts at LSN 0.
5. Run `replay_backup_log` over a `FrameSource`, checking the chain and the epochs. A gap in both sites is an error.

The result is a new cluster with new tokens, started by `store rebuild`. Its first branch names the old cluster as its parent, so old payloads stay readable without a copy; the parent's objects must be kept.
Its base is the start of the object that holds the cut, whose kept frames stay local until uploaded. Ids after the cut are unused again.

## Options that lose

| Option | Reason |
|---|---|
| Upload segment files | Their boundaries differ between replicas |
| Only fixed LSN ranges | Unbounded lag at light load |
| The uploader's timer cuts objects | Two uploaders disagree |
| The trim record in etcd | It can roll back apart from the log |
| Backfill as ordinary damage | Hours of false alerts, in which real damage is hidden |

## Work packages

| | Files in `src/` | Provides |
|---|---|---|
| 1 | `copy/`, `node/copy_service`, `node/storage/payload_coverage` | `PayloadBackfill`, `list_missing_ranges`; repair from a `FrameSource` |
| 2 | New `archive/{object_store,s3_store,directory_store}` | `ObjectStore::{put_if_absent,read_range,list_after,replace}`, and a faulty test double |
| 3 | New `archive/{format,branch,uploader,reader}` | `ArchiveUploader` on `CopyHost`; `ArchiveReader`, a `FrameSource::read_frames(lsn, max_bytes)` |
| 4 | `consensus/`, `admin/`, `node/storage/log_retention`, new `archive/state` | `ArchiveState`, `ArchiveProgress`, holder checks. The store's owner adds `archived_lsn`, and the executor's owner `log_meta_key` |
| 5 | `tools/backup/`, new `tools/cli/archive_commands` | Checkpoint upload, restore, verification, listing of transfers |

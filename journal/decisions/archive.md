# Archiving and trimming the log

**Problem.** At 150,000 transfers/s the recommended disk fills in 3.4 hours (calculated), and the law forbids deleting payloads. Losing both sites lost everything since the last backup.

This entry covers the node's side: uploading, trimming and reading. [The manual](../../docs/archive.md) describes the result, and [another entry](restore-to-a-time.md) the objects and the restore.

**Principle:** a recovery's proof concerns only log above a store's applied LSN. Uploads and trimming concern only committed log. Neither is a condition of a commit, and an archive is never a reporter of a recovery.

## Invariants

| | Invariant | Mutation points |
|---|---|---|
| 1 | An object holds only committed frames of its branch's history | `archive_uncommitted_log`, `archive_without_branches` |
| 2 | An entry's end covers only objects that were read back, without a hole, from the location with the entry's id | `count_object_without_read_back`, `fill_across_missing_object`, `extend_emptied_archive`, `trust_emptied_archive`, `trust_stale_archive`, `accept_report_of_other_branch` |
| 3 | A node trims only below what the required locations hold, by the durable state of its store | `trim_after_one_archive`, `trim_unarchived_log` |
| 4 | Every payload is in `log_payload_ranges`, in the store, archived or expired | The simulator's final check of every node's payloads |
| 5 | Object boundaries are a function of the log and the logged gaps | Two uploaders would report a mismatch |

## Design

- **The trim record is two meta keys in one transaction.** `archive_state` is a protobuf message with everything. `archive_coverage` repeats the ranges and the hold LSN for the applier, so that the store needs no protobuf and knows nothing of sites.
- **One representation of the log that a node must hold.** The applier removes archived ranges from `log_payload_ranges`, and `list_required_ranges` adds the unarchived log. Trimming, checkpoints and the backfill all use it.
- **Two LSNs.** `archived_lsn` only increases, because trimmed log does not return. The hold LSN decreases when a location is replaced, and stops trimming until that is filled.
- **The uploader's name is in the record.** That needs no message from the primary and no lease. It cannot change while nothing commits, but then there is little to upload.
- **An uploader stops at the LSN at which it read the record.** So it never passes a stop or a new gap that it has not seen.
- **A branch starts at the head,** the highest end that any location has had. No entry moves backwards. A lagging location still gets the older objects under the parent's name, and the bytes are the same.
- **Gaps are legal.** The chain hash covers each object's start LSN, so it distinguishes a deliberate gap from a lost object. One mechanism serves an old log with trimmed segments, `archive stop` and `start`, and a frame that is damaged on every node. A gap's payloads stay on the nodes.
- **The one-archive rule names its site.** "Any one archive" would let the nodes trim up to the end of the destroyed location, which can be ahead of the survivor.
- **Reads take the record from the store each time.** A cached copy could be older than the state by which the node has trimmed, and would answer `TRIMMED`.

## Options that lost

| Option | Reason |
|---|---|
| Upload segment files | Their boundaries differ between replicas |
| Only fixed LSN ranges | Unbounded lag at light load |
| The uploader's timer cuts objects | Two uploaders disagree |
| The trim record in etcd | It can roll back apart from the log |
| Put the unarchived log into `log_payload_ranges` | Under `payload_storage = "blob"` the copier consumes those ranges |
| A new branch for each gap | A restore would ask for a branch although there is one history |
| Skip unreadable log automatically | A stopped peer or a backup may have it, and a gap is permanent |
| End the one-archive rule automatically | On an idle cluster the lost location looks complete, so the rule would end at once |
| Fill a replacement through one sequential reader | One S3 stream (81 to 101 MB/s, measured elsewhere) never catches up with 300 MB/s |
| Archive reads on the ordinary read workers | A hung location would block every read that misses the cache |
| Delete expired objects | A payload shares its object with the rows that a restore needs, and a replacement could no longer be verified from the start |

## Measurements

Six nodes, the generator and both archives (directories) shared one 32-core virtual machine, with all data in tmpfs, incompressible payloads of 1,850 bytes and no link-time optimization.
Runs with and without `--archive` alternated. These figures **precede the reuse of buffers** below.

| Offered | Archive | Confirmed/s | p99, ms | Highest lag, s | Cores of one uploader | CPU steal, % |
|---|---|---|---|---|---|---|
| 150,000 | Off | 103,776; 149,909; 149,722 | 3,604; 14.5; 10.4 | | | 0.5; 5.0; 0.2 |
| 150,000 | On | 149,695; 149,900; 150,177 | 120; 51.8; 42.5 | 0.84; 0.79; 0.81 | 1.35; 1.22; 1.31 | 15.8; 1.0; 0.8 |
| 300,000 | Off | 153,198; 298,049; 298,205 | 5,771; 326; 93 | | | 2.8; 4.8; 0.9 |
| 300,000 | On | 170,479; 243,687; 276,636 | 5,116; 1,581; 595 | 0.79; 1.11; 0.92 | 2.79; 2.62; 3.09 | 9.5; 2.2; 0.4 |

The first run of each row was the first on a fresh machine, and was disturbed with and without the archive.

- **The lag met its target of 5 s.** At 100 transfers/s it was 2.1 s, which is the delay of the cut.
- **The p99 missed its target of +0.5 ms by far:** it rose by over 30 ms. The uploaders kept up with whatever was committed, but the machine no longer committed 300,000/s.
- A profile of an uploader showed mostly page faults and TLB shootdowns, and little hashing. Each object took two fresh buffers of 16 MiB, which jemalloc returns to the kernel at once.
  Objects now come from a pool, and are read back in ranges of 4 MiB. That these faults caused the higher p99 is a guess; [the next runs](#after-the-reuse-of-buffers) have the change.

```sh
load="--poisson --warmup-seconds 2 --drain-seconds 5 --sample-size 64"
up="--shared-session --set storage.memory_bytes=2GiB --archive"
benchmarks/measure-archive build/sitelog /dev/shm/archive "150k;$up;$load --rate 150000 --seconds 8" "300k;$up;$load --rate 300000 --seconds 7"
```

Against SeaweedFS on an overloaded machine, `TRANSFER.GET` of an archived payload took 10 to 12 ms (p99 47 ms). `LOG.READ` gave 16 MB/s with requests of 256 KiB, so a scan now fetches 1 MiB.
With the server paused, 100 concurrent reads got `TRYAGAIN` within 4.5 s, and writes and local reads continued.

### After the reuse of buffers

The same commands on commit c262e154, with link-time optimization and for 4 s. **This host lost up to 40% of its CPU time**, so the p99 cannot be compared.

| Offered | Archive | Confirmed/s | p99, ms | Highest lag, s | Cores of one uploader | CPU steal, % |
|---|---|---|---|---|---|---|
| 150,000 | Off | 149,273; 148,171; 149,194 | 139; 86; 49 | | | 40; 36; 32 |
| 150,000 | On | 149,675; 149,898; 149,802 | 18.5; 361; 13.2 | 0.98; 0.83; 0.54 | 0.90; 0.74; 0.73 | 13; 23; 15 |
| 300,000 | Off | 299,533; 299,393; 289,938 | 12.9; 12.8; 161 | | | 0.9; 0.3; 14 |
| 300,000 | On | 221,737; 215,489; 263,940 | 1,400; 1,556; 773 | 1.4; 2.8; 0.89 | 1.61; 1.71; 1.94 | 27; 27; 21 |

A quiet host (steal under 1%) then repeated 150,000/s:

| Archive | p50, ms | p99, ms | Highest lag, s | Cores of one uploader | Cores of all nodes |
|---|---|---|---|---|---|
| Off | 5.45; 5.41; 5.37 | 6.65; 7.00; 7.40 | | | 8.76; 8.31; 8.07 |
| On | 5.61; 5.37; 5.42 | 9.56; 8.28; 9.32 | 0.81; 0.60; 0.81 | 0.83; 0.66; 0.70 | 10.56; 9.60; 9.81 |

**The p99 still misses its target of +0.5 ms:** it rises by 1.3 to 2.9 ms, instead of over 30.
The lag met its target again, and an uploader needs about 40% less CPU than before. **300,000/s with both archives on this one machine was not sustained in any run.**

## Stale copies of a location

A copy or a snapshot of a location has the same id, so it counted as complete, and the nodes could trim log that one site held.

The uploader now checks that the location has its last counted object: after each upload, and with each probe of the id (every 5 s). That costs one read of a byte each time.
If the object is missing, it reports an earlier end, and the primary lowers the entry and starts a new generation. The hold LSN falls, and the ordinary fill does the rest.
The earlier end lies at least 768 MiB before an object that the copy has, because a copy can lack any of the 12 uploads that were in progress.

| Option that lost | Reason |
|---|---|
| Check only at a start and after an outage | A volume can be exchanged between two requests, and the next object then hides the hole |
| Stop uploading until `archive verify` has run | The nodes still trim up to the logged end |
| Treat the copy as a replacement | One lost object would copy years of log across the link, and nothing is trimmed meanwhile |

## Hung directories

No thread can leave a call to a hung network file system. At a shutdown the node therefore waits 5 s for the requests to a directory, and then ends the process without closing its store. The log is flushed by then.
Running each request on a detached thread would also give a timeout, but needs a copy of each object of 16 MiB. A timer on the whole shutdown would interrupt a long flush of the store.

## Bugs found before the release

| Bug | Found by | Fix |
|---|---|---|
| A truncated write of a branch or record object blocked its location for ever. Only log objects were replaced | The simulator, in 18 of 200 seeds | Every object that fails its own checksum after an upload is replaced |
| A rebuild omitted unarchived log without payloads, which was lost once every node had been rebuilt | The simulator, seed 1000000000022 | A checkpoint lists the segments of `list_required_ranges` |
| `archive verify` reported the record of a short epoch as missing, although each uploader writes only those of its own epochs | The independent record, seed 9102 | A location needs only the newest record |

## Not built

- The repair of a node's damaged segment asks only its peers, not the archive. Reads of that range do use the archive.
- After `archive stop`, trimmed payloads are not copied back to the nodes.
- Payloads never leave the archive, whatever `payload_retention` says.
- A request to a directory has no timeout. A hung network file system blocks the threads that use it.
- A copy of a location that has its newest object but lacks an older one is found only by `archive verify`.
- A fill stops for ever at an object that no location and no node has. Only `archive stop` lets the nodes trim again.

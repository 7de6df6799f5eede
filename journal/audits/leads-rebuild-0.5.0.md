# Leads in rebuilds, repairs and storage of 0.5.0

A model-labelled review of commit 86ffc579 against release 0.4.0 (237933a8), by a reviewer who wrote none of it. It is by
reading only: nothing was built or run, so no lead is reproduced, and each recipe is untried. Later commits may have ended
some. Source paths are relative to `src/`.

**Result.** It found no crash of a running node, and no loss from a single ordinary fault. Each loss below also needs the
failure of every other copy.

## The deletions that bypass the one rule

[An earlier review](review-of-data-and-answers-0.5.0.md) suspected these.

| Place | Verdict |
|---|---|
| `copy/missing_log.cpp:45` | Real, and wider than suspected: lead 1 |
| `copy/payload_backfill.cpp:99-104` | It deletes no bytes itself, but triggers lead 1. It forgets no log that the durable store requires. It does forget archived log while its only holder is down: lead 7 |
| `node/storage/node_storage.cpp:163, 177` | Right for a rollback of the whole `log/`, because all of that log beyond the cut is void. Wrong for a `log/` of mixed origin: lead 2 |

## Lost data, worst first

### 1. Unverified log is deleted without a copy

- **Place.** `copy/missing_log.cpp:45`.
- **Trigger.** A rebuild keeps a segment as `*.unverified`, because the copy lacks its range. The file is deleted whenever the
  missing list becomes empty. That also happens if the range arrived as zeros, was forgotten, or was never in the list. After
  a read error that has passed, the file is wholly intact.
- **Reproduce.** Archive and trim the log on all members but a stopped one. Damage the last frames of that node, and destroy
  the archive. Write enough unarchived payloads that the rebuild defers log. Start the node, and watch the file disappear
  when the backfill of that unrelated log ends.
- **Fix.** Remove the line, and leave the files to the operator, like `*.nested`.

### 2. One foreign segment truncates the valid log before it

- **Place.** `node/storage/node_storage.cpp:163` (new) and `:177`.
- **Trigger.** The last segment is of an earlier epoch, but the segments between that epoch's cut and it are valid. Only the
  last frame's epoch is examined. All log from the cut on is removed, although the store refers to its payloads, and no copy
  is set aside. The manual tells operators to copy segments from backups and `aside-<time>/log/` into `log/`.
- **Reproduce.** Let a partitioned primary write several segments of void log, and save them. Fail over, commit less log than
  that, and stop a node. Copy only the void segment that holds its applied LSN into its `log/`, start it, and list the segments.
- **Fix.** Truncate at the first frame that is off the history, or save the removed segments as `save_void_log` does.

### 3. A renamed segment is served as zeros

- **Place.** `copy/copy_server.cpp:211` and `:219`. New.
- **Trigger.** A backfill requests unrepairable frames, and a trim renames their segment between `find_extent` and the job's
  open. `kNotFound` now yields zeros, so the retry for a renamed file is skipped. The receiver stores zeros for payloads
  that the source still has, and never asks again. They are lost with the source.
- **Reproduce.** In a unit test of `CopyServer`, start the read, trim the next segment, and only then run the job.
- **Fix.** Retry on `(!bytes || is_unrepairable)` if the path has changed.

### 4. Zeros can end a backfill while the last holder is down

- **Place.** `copy/copy_server.cpp:28` and `kMaxEarlyDamageBytes` in `copy/payload_backfill.cpp`. New.
- **Trigger.** One holder has lost a segment's file, and the other holder is down. Only the receiver guards against the
  zeros, and only for ranges above 2 MiB. A receiver of **release 0.4.0** has no guard, and the source sends the zeros at
  feature level 1 too. The range leaves the missing list, which is what keeps `member remove` from dropping the silent holder.
- **Reproduce.** Use two complete nodes of 0.5.0 and a backfilling node of 0.4.0, or segments of 1 MiB. Stop one complete node,
  and delete an old segment of the other. When the backfill has ended, remove the stopped node.
- **Fix.** Send zeros only to a request that asks for them, and ask only once every member has answered.

### 5. A store replacement deletes blob files whose payloads it lists as missing

- **Place.** `copy/rebuild_directory.cpp:102`, with `add_missing_log`.
- **Trigger.** A node with blob files replaces its store from a member with payloads in the log. Low disk space ends the pin,
  so it trims log that the copy has skipped. The installation lists that log as missing. `may_hold_last_payloads` considers only
  archived ranges, so the old store is deleted, and the node has lost payloads that it held.
- **Reproduce.** Mark such a store as corrupt, throttle the copy, and lower the free space until the node trims. Destroy the
  other members at its restart, and read the payloads of that range.
- **Fix.** Also mark `replaced/` if the uncopied log overlaps `log_payload_ranges`.

### 6. A resumed copy takes kept damage for verified log

- **Place.** `keep_segment_part` in `copy/old_log.cpp`, and `load_segments` and `change_checkpoint` in `copy/copy_directory.cpp`.
- **Trigger.** The handover copies a part of the faulty range, with its damage, and the process ends before the commit. The
  file's size matches its name, so the next copy counts it as downloaded. A new checkpoint also removes its `.damaged` marker.
  The node then lacks intact frames that its source had, and does not know it until a read or a scrub.
- **Reproduce.** Call `keep_old_log` with a damaged part that starts inside a segment, then `load_copy` and `change_checkpoint`
  with a manifest that includes the part.

### 7. Archived log is forgotten without the answer of its holder

- **Place.** `find_trimmed_log` in `copy/payload_backfill.cpp`, and `copy/log_repairer.cpp:262` with the trim check in
  `node/copy_service.cpp:75`.
- **Trigger.** One complete member has trimmed archived log, and the member that still has it is down. The backfill forgets
  the range for good. The repairer likewise turns the lost end of a segment into a trimmed gap, by `list_required_ranges`. No
  other node's bytes are deleted, but if the archive has lost the objects, one copy remains instead of two.
- **Reproduce.** Rebuild a node in that state, start the holder afterwards, and compare their segments.

## Hangs and failed starts

| | Place | Trigger | Reproduce |
|---|---|---|---|
| 8 | `copy/frame_fetcher.cpp:51`, `copy/frame_fetcher.h:39`. New | The combination reads the node's own failing sector in an ordinary job. Until that returns, the repair does not count as blocked, and a stop waits for it. `FaultyRangeRepairer` has a detached job and a 10 s limit to prevent both | Make the reads of one sector of the faulty range take minutes, damage the same frame on the peers, and time a recovery and a stop |
| 9 | `copy/nested_segments.cpp:110`. New | The enclosing segment has no end in its name, and the inner one's name was the only record of the gap after it. After the removal, the enclosing one extends across that gap. Missing log there leaves the missing list, and is only damage | During a backfill, copy in a segment without an end that encloses a fetched part and ends before the next one. Compare the missing ranges |
| 10 | `node/storage/payload_coverage.cpp:35`. New | This write at the open now fails after 2 s of waiting for merges, and nothing repeats it, so the start fails | Start a node with an unreferenced gap in its log, while its store stops writes |
| 11 | `copy/rebuild_directory.cpp:88`. New | The store has moved, and I/O errors hide both `progress` and the mark of the copy. The installation is abandoned with the new store and the old log, or with no log if that has moved too | Crash between the moves, and fail both calls at the next start |
| 12 | `copy/old_log.cpp:138`. New | Each retry of a failed handover adds another side file, once a second. Its sync, and that of `mark_as_copy`, still end the process, although the copy is not the live log | Fail a later step of the handover, or the sync of `rebuild/log` |

## Suspicions without a recipe

- `scan_faulty_range` in `copy/old_log.cpp` searches for a header after a damaged one, which `FrameFetcher` avoids because a
  payload can hold a frame. Such a frame would need its own LSN and the history's claim, and would give a segment a false end.
- The backfill syncs the live `log/` with the call that returns errors. That can consume the one report of a failed write-back,
  after which the log's own sync of the directory succeeds.

## What held in this reading

- A crash between any two steps of an installation, with and without volumes, leaves it repeatable.
- A failed sync of a copied file resumes at a synced offset. No caller of a sync that now returns its error ignores it, except for
  hint files and a checkpoint that is only forwarded.
- A combined frame passes every checksum, those of its payloads included, and the check of the history.
- The handover's callback cannot find `rebuild_` empty. The new lookup in `recreate_lost_file` cannot fail its check.
- No commit has let an ingestion write a global sequence number, so the new check refuses no old table file.
- Release 0.4.0 takes `*.unverified` and `*.nested` for no segment, and reads only the name of a `.damaged` file in `store/`. It does
  not know the marker in `replaced/`, so a downgrade before that directory has moved aside deletes the old store.

The log clock, the monitor's changes and `payload_copies.cpp` were only sampled.

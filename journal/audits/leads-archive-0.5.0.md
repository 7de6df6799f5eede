# Leads from a review of the archive in 0.5.0

A model-labelled review by reading, of the changes from 237933a8 to 86ffc579 in `src/archive`, `src/node/archive` and
`src/tools/backup`, and of their cluster tests. Nothing was built or run, so no lead is confirmed, and each reproduction
is a proposal. The review found no loss of confirmed data and no crash. The worst leads come first.

## The product

### 1. A node that runs as root cannot start a location on some mounts

- **Trigger.** A `file://` location whose directory has another owner than the files that root creates in it, and where
  `lchown` fails. Examples are an NFS export with `root_squash` and mode 0777, or a container without `CAP_CHOWN`.
- **Place.** `inherit_owner` in `src/archive/store/directory_store.cpp`. Its failure fails the write, also in a node.
- **Effect.** The location's id is never stored, so nothing is archived there and no log is trimmed. Release 0.4.0
  worked. The status shows the error.
- **Reproduce.** Give an empty location to another user with mode 0777, and start the nodes as root without `CAP_CHOWN`.

### 2. An object inside a gap makes a restore discard the valid object before it

- **Trigger.** The last counted objects are lost in every location, a later one that never counted survives, and the
  operator runs `archive skip`. The log between them is archived again with a new chain, and a second gap covers the
  survivor, which has the old chain.
- **Place.** `StoredLogScanner::list_stored_log` lets the first object after a range vouch for the one before it. The
  check before a trim and `archive verify` pass `ScanOptions::gaps`. `ArchivedHistory`, `CheckpointLoader` and
  `CheckpointPlanner` do not, so the survivor's chain contradicts the valid object.
- **Effect.** A restore lists that object's log in `lost_log` and its payloads as lost, although `archive verify` passes
  and the object is intact. If the checkpoint needs that log, the restored node does not get it.
- **Reproduce.** Build that archive with payloads in the last object before the second gap, wait for a checkpoint, and
  restore. Compare `lost_log` with the gaps of `archive status`.

### 3. One missing object pauses a location's new uploads for a long time

- **Trigger.** A location lacks one object of the segment that a node is about to trim. That segment is at least
  `local_log_bytes` (16 GiB) old, and older on a node that was down or kept log for a member.
- **Place.** `check_objects` in `src/archive/upload/upload_jobs.cpp`, and `Coordinator::rewind_location`. The location's
  end returns to before the hole, and the uploader encodes and reads back every later object in order.
- **Effect.** Until it reaches the old end, that location gets no new log, and no node trims. If both locations lack the
  object and its start is trimmed already, both stop until `archive skip`, which needs feature level 2. An old segment
  at the edge of a gap, which the expiry of its payloads releases, can move the end back by terabytes.
- **Reproduce.** Delay a location's replies, remove the object of the oldest retained segment, write until that segment
  is due, and watch `end_lsn` and `lag_ms`.

### 4. A damaged first checkpoint can cause a new checkpoint every 10 minutes

- **Trigger.** The first checkpoint after a gap carries a segment that no node and no later checkpoint has, and a chunk
  of that segment is missing or damaged.
- **Place.** `has_omitted_payloads` compares only the manifests, whereas `reuse_segments` skips a segment whose chunk it
  cannot read. Both are in `src/archive/format/checkpoint_writer.cpp`. So `can_improve_newest` stays true.
- **Effect.** Each upload reads the whole store and its chunks, and adds the changed table files to the location. This
  lasts until the payloads expire or the operator deletes that manifest, and the status names no problem.
- **Reproduce.** Make a gap with payloads, wait for its checkpoint, remove a chunk of its `log/` file, and rebuild every
  node without that log. Count the manifests after the next scheduled checkpoint.

### 5. A scan that fails prevents the checkpoint that would replace its subject

- **Trigger.** A request for one object fails for ever with an error other than "not found", such as a bad disk block in
  the header of a log object since the newest checkpoint.
- **Place.** `CheckpointUploader::run_uploads` uploads only after a successful scan, and keeps its last `report_`.
- **Effect.** The location gets no further checkpoint. The report keeps its `restorable_lsn`, so `describe_checkpoints`
  does not show the error, and the archive counts as healthy. A node that has never finished a scan sends no report,
  which is no problem either. The age of the checkpoint reveals it, and the check before a trim does once it reaches
  that object.
- **Reproduce.** Stop the cluster, and make a location answer 500 for one recent log object that is not the last. Start
  the cluster with a short checkpoint interval, and read `archive status`.

### 6. Costs that grow with the archive

- **The first scan after an upgrade.** A manifest of 0.4.0 has no `required_log`, so `list_required_log` assumes all
  earlier log. Each new uploader then reads every header of the archive before it may upload a checkpoint, and lists
  every object again in each scan, until a checkpoint of 0.5.0 exists. 3 TB are at least 180,000 objects, and a
  lightly loaded cluster makes one every 2 s. To measure it, count a location's requests after an upgrade.
- **A restore that lacks one payload range.** `CheckpointLoader::add_carried_log` asks for all ranges, so it reads every
  manifest and every header, and lists the chunks of every month. An error in that scan rejects the checkpoint that was
  just downloaded, and the restore starts again from an older one. To see it, fail one old header's request during the
  restore of a checkpoint that omits payloads.
- **The core thread during a fill.** While a location ends before a node's log starts, `make_log_inventory` copies the
  list of all segments every 100 ms. To measure it, fill a location while the nodes hold tens of thousands of segments.

## Races in tests

These describe the tests at 86ffc579.

| Test | Trigger | Reproduce | Remedy |
|---|---|---|---|
| `damage_archived_object` in `tests/blackbox/faults/archive_scenarios.py` | The object of a trimmed transfer can reach into segments that the nodes still hold. When the next segment is due, a node finds the damage, and the uploader repairs it before `archive verify` | Raise the background load, so that a segment is due every second | Write more, and wait until every node has trimmed the object's end |
| `replace_location` in `tests/integration/backup/test_restore_evidence.py` | One test calls it as soon as the cluster is writable. The status has no `branch` until the coordinator starts, one or two ticks later | Repeat that test on an idle machine | Wait for the field |
| `test_checkpoint_continues_after_a_change_of_uploader` | If the test is 3 s late, it can see the directory of an upload that has already listed its chunks. That upload ends before the switchover, and the former uploader starts no other | Add a varying delay of about 3 s before the rename | Wait until the same directory has lasted for a second |

## What held

- At feature level 1, neither `end_chain` nor `checkpoint_uploader` is written, and 0.4.0 ignores `required_log`.
- The jobs of `TrimVerifier`, `LocationDriver` and `Uploader` capture their inputs by value, or refer to the log.
- The members that the checkpoint threads share with the core thread are constant, atomic or guarded by the mutex.
- After an error, the check before a trim verifies nothing, and a restore's replay keeps its log.

The review did not cover the simulator, the unit tests or the retries of the S3 client.

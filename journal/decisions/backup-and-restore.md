# Backup and restore

Except in the last section, the options here were compared on paper; no alternative was built, and no speed was measured.

## What a backup is

| Option | Objection |
|---|---|
| RocksDB's `BackupEngine` | It runs inside the node, writes to the node's file system, and knows nothing of the payloads in the log |
| One mirror, updated in place | The store only moves forward, so the backup after a mistake destroys the state before it. An interrupted update leaves no backup at all |
| A base, and a continuous archive of the log | Reaches every position, but needs a process that never stops, or retention that waits for it and so can fill a disk |
| A mirror, and a directory of hard links for each run | Chosen |

The mirror is the rebuild's copier, unchanged, so resuming, pacing, TLS and verification have one implementation. Each
run is complete by itself, so pruning is `rm -r`. The cost is a gap in the restorable positions when the source trims
more log than two runs span; the command prints the ranges, so that this is known before it matters.

A checkpoint is at the store's applied position, which is up to a second behind the commits. A backup that lacks a write
confirmed before it started would surprise anyone, so the source first waits until it has applied the commit LSN.

## Restoring inside a frame

Clients know the positions of transactions, and a frame holds many. Rounding down would drop confirmed transfers, and
rounding up would keep the mistake. The last frame is therefore sealed again without its later records. Its header
keeps its size, so positions and payload addresses do not move. That gives two different frames one epoch and LSN,
which repair relies on never happening; the new cluster id keeps them apart.

## Starting the new cluster

A flag such as `init --from-data` would have weakened the guard that `init` never adopts existing data. Instead, restore
writes a state file whose record has a new cluster id and the old history up to the position, and the existing
`store rebuild` and an ordinary recovery do the rest. No protocol code changed.

- The record ends with an epoch that starts at the restored LSN. A recovery must reach the last epoch's start, so the
  empty nodes cannot start without the restored one.
- The restore skips a random number of epochs, and `store rebuild` 1,000 more, so the positions that the old
  cluster issued later are void, not reused.
- Two restores give two cluster ids, and `store rebuild` refuses to mix them.

## Damage in the backups

A new backup linked the mirror's files and copied their checksums from the previous manifest. So one flipped bit spoiled
every later backup, each of which reported success.

| Option | Objection |
|---|---|
| A separate `verify` command | It protects only those who know to run it |
| Verify a rotating part | Most backups would still report success without knowing |
| Read each distinct file before every backup | Chosen. It costs a local read of the whole directory, so `--skip-verification` exists for frequent runs |

A damaged file is copied again, and linked into the earlier backups if its checksum is the one that they recorded. A
mirrored file that no manifest lists has no checksum, so its own frames or blocks are verified instead.

## Concurrent verification

A backup now verifies its new files on several threads. For 900 MiB in tmpfs, on 12 overloaded cores and without link-time optimization, five alternating runs took
2.39 to 2.58 s instead of 2.70 to 2.94 s. A run at a load of 90 showed no difference (4.3 to 5.4 s against 3.7 to 5.8 s). It was not compared with 0.3.0 again.

# Comparing replicas while writes continue

## Problem

`verify` must compare six states at one position. Under load no two nodes are at the same position, and RocksDB
holds only the newest applied state.

## Options

1. **Stop writes, wait, compare.** Not built: nobody would run it on a cluster that settles payments.
2. **A marker record in the log** at which every node takes a snapshot. Not built. It needs no coordination, but it
   is a write, so it fails exactly when the rule cannot be met and an operator most needs the comparison. A lagging
   node would also act on the marker hours later.
3. **A running digest, updated with each write.** Not built. It costs time on the commit path, and it hashes what
   was meant to be stored, so it misses damage in the store.
4. **Hold, then snapshot** (chosen). Each node suspends applying to RocksDB and reports its visible LSN. The command
   takes the highest. The multi-version tail can show any position between the applied and the visible LSN, so every
   node makes a snapshot there, resumes applying, and hashes on a thread of its own.

The cost of option 4 is that the tail grows during the hold, and a full tail stalls writes. So the command opens all
connections and waits for lagging nodes before it holds anything, and a node ends a hold by itself after 2 s. The
hold has a random id, so that two concurrent commands cannot mix their steps.

A flow control test then failed once: a standby that was still catching up stopped 104 bytes before the chosen LSN. Its 16 MiB of tail
were full, and only applying could have emptied them. Once a node knows the chosen LSN, it now applies up to that LSN.

## Figures

On a shared machine at a load average near 70, with data on tmpfs and 20,000 transfers/s running, two runs took
0.91 s (52,038 keys, 104 MB of log) and 0.75 s (82,906 keys, 166 MB). The load had no error. The time grows with
the key count and the retained log; it was not measured on a large database.

## Covering the payloads

The log digest covers only the range that every member has in one piece. With a trimmed log, a bit flipped in an older
segment passed: `test_verify.py` fails on 3b8567e.

| Option | Verdict |
|---|---|
| Read the payload of each row | Rows are in id order, so 3 TB is 1.5 billion random reads: 28 hours at this disk's 15,000 serial reads/s. Not built |
| Verify every file | Sequential, but it cannot see a file that is missing |
| Verify every file, and check each row against what was verified (chosen) | A logged payload must lie in a listed segment. For blob files, the hashes of the rows' references and of the payloads found must have equal sums in each 16 MiB of addresses |

The check takes no retained range on trust, so it also finds a payload that nothing protects from trimming. Payloads that expire
meanwhile are excused by interval. Two things hid damage at first: the frame cache, and an open descriptor of a removed file.

## Wrong guesses in the neighbouring reports

- `status` first computed lag as the primary's end LSN minus the standby's flushed LSN. At 20,000 transfers/s it
  showed 2 to 7 MiB on healthy standbys, up to 180 ms of log, with no relation to their site: the two numbers came
  from heartbeats sent at different times. A healthy voter is now compared with the LSNs in its own heartbeat.
- `status` showed an expected stall of 0 ms when the last remote standby had no spare, because the primary measures
  only the lag of spares that exist. It now says that the stall is unbounded.
- A test assumed that `audit` attributes an epoch's last transfer to the recovery, since no later frame would record
  its acknowledgements. An idle primary writes such a frame. The test now makes a transfer that really is
  unconfirmed when the primary dies.

# Compress each payload once, at entry

**Decision.** An administrator logs a zstd dictionary with `PAYLOAD.DICTIONARY`. The primary's I/O threads then compress each payload with it, after they have hashed it.
Without a dictionary nothing changes.

## Problem

On separate machines the network binds first, and six disks hold every byte. `replication.compression` uses LZ4 on the link between the sites, so it saves nothing on the other links, the disks or the archives.

## The methods

20,000 messages of `bench --payload xml` with 2,000 bytes each: pacs.008 with varied parties and references, and 388 random base64 characters of signature. The dictionaries were trained on 2,000 other messages.
The times are CPU time of one thread on a machine whose other cores were busy (AMD EPYC, zstd 1.5.4), from one run.

| Method | Bytes | Compression, µs | Expansion, µs |
|---|---|---|---|
| LZ4 on a hop, in chunks of 8 KB; of 64 KB | 1,271; 1,110 | 2.8; 3.2, for each hop | |
| zstd level 1 in blocks of 256 KB, as in the archive | 806 | 6.1 | |
| Each payload with zstd level 1, without a dictionary | 1,279 | 12.5 | |
| Each payload with LZ4 and a dictionary of 16 KiB | 1,116 | 6.7, with a copy of its table | |
| zstd with that dictionary, level -5 | 1,148 | 4.2 | 0.9 |
| **The same, level 1** | **831** | **8.6** | 2.7 |
| The same, level 3 | 816 | 12.0 | 2.4 |
| Level 1 with dictionaries of 2, 4 and 64 KiB | 860, 859, 859 | 9.7, 9.7, 9.3 | |

The signature and the other random fields bound the ratio at about 2.5. The generator's old template had suggested 3 for LZ4 and 5.9 for zstd.
An attempt on a random payload costs 4.8 µs, so each failure in a row doubles the count of payloads that are not tried, up to 63. That leaves 0.08 µs.

## Choices

| Choice | Reason |
|---|---|
| The operator supplies the dictionary | Training on live payloads would copy names and account numbers into a row that outlives `payload_retention`. It would also spend the primary's CPU where the network is not the limit |
| The ledger's row says that a payload is compressed | A reply's size must be known before its payload is read, so the row needs the plain size anyway. The log and the store keep treating payloads as opaque bytes |
| The hash covers the plain bytes | A retry matches whichever dictionary is in force, and a reader detects a wrong dictionary |
| The payload names its dictionary by content and by LSN | A node reads the row. A reader of an archive has no store, and reads the record |
| The payload is overwritten in the request's buffer | The frame can still take that buffer, so the core thread copies nothing. A retry of a transfer from release 0.2.0 needs the XXH3 of the plain bytes, so that is computed first |
| Nothing inside `MULTI` is compressed | A later step can read a pending payload on the core thread, and the limit of a transaction's size would depend on the dictionary |
| Each node polls its own committed state for the current dictionary | Committed state never goes back while a node's store is open, so no request can name a dictionary that its history lacks. No message or epoch is involved |

## In a cluster

The closed-loop peak of six nodes in [this setting](../measurements/results-throughput.md#setting), for 3 s, in thousands of transfers/s. CPU steal follows in parentheses if it exceeded 1%. No run had a wrong answer.
The link is `cluster link main dr --bandwidth-mbit 2000`. Its cases, except LZ4, followed each other on one cluster.

| Payload and method | tmpfs | Cores of all nodes | tmpfs and 2 Gbit/s | One ext4 disk for all nodes |
|---|---|---|---|---|
| XML | 484; 376 (12%); 409 (5%) | 17.9; 13.1; 14.8 | 105; 106 (8%); 109 (7%) | 133; 135; 141 |
| XML, `replication.compression` | 199; 152 (12%); 145 (4%) | 6.9; 8.1; 6.6 | 190; 195; 189 | 148 (7%); 101; 150 (4%) |
| XML, `--dictionary` | 583; 335 (22%); 399 (19%) | 19.2; 13.5; 14.1 | 226 (2%); 227 (8%); 212 (32%) | 358; 343; 340 |
| Random | 493; 298 (27%); 459 (2%) | 18.6; 11.8; 15.8 | 108; 108 (21%); 108 (4%) | 136; 145; 154 |
| Random, `--dictionary` | 496; 364 (10%); 454 | 18.6; 14.6; 16.6 | 107; 107 (4%); 107 (4%) | 137; 146; 143 |

- **The dictionary doubles what a slow link carries,** and LZ4 gives 1.8 times.
- **On the disk it gives 2.4 to 2.7 times.** The disk's figures are from a second machine, with a new cluster for each case; only LZ4's are from the first.
- On tmpfs the dictionary gained a fifth in the only pair without steal. It moves CPU to the primary: 12.1 cores instead of 6.8, and 1.5 instead of 2.3 on the busiest standby.
- **LZ4 caps the cluster at 200,000/s** with most cores idle, so it more than halves the peak on a fast link. The threads were not sampled.
- Random payloads lose at most 1% to the dictionary on the link, and nothing measurable on tmpfs. On the disk the pairs differ by +1%, +1% and -7%.
- A first attempt on the disk ran each dictionary case directly after its control, on the same cluster. It gave 68, 27 and 44 for XML, and 32, 41 and 99 for random payloads, which the dictionary does not change. Their controls had 144, 144 and 100, and 133, 139 and 65. So it measured the order of the runs, which also suggests that this disk does not sustain the rates above for longer.

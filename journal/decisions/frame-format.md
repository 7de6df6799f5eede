# Frame version 2

## Problem

The primary's serial thread hashed every payload a second time, for the frame's checksum, and that checksum required the payloads to be contiguous with the frame. Frames also did not identify their history,
and a payload had no field for a later compression. An archive will keep frames for years, so all of this changes in one version.

## Layout

- The first 56 bytes keep their layout, so 0.3.0 recognizes the header and names the version. The claim id follows them.
- A record's payloads and their table are at its end, and one bit of its length says so. The log verifies every byte without knowing the store's encoding, and a record without payloads is unchanged.
  A table for the whole frame was rejected: a record's position and its payloads' addresses must be known before the frame is sealed.
- A transfer with a 2 KB payload grows by 7 bytes, and a frame by 8.
- A stored row has the encoding in the high bits of its payload size, at no cost. 0.3.0 would drop those bits, which is one reason why it must refuse the store.

## The checksum

CPU time in ns for each transfer, in frames of 32 (`frame_benchmark`). The machine, an AMD EPYC, was heavily loaded, so these are the minima of 15 alternating runs, with the medians in parentheses. Compare only within one table.

| Payload | Step | 0.3.0: one hash of all bytes | Chain: each run seeds the next | Gather the runs, hash once |
|---|---|---|---|---|
| None | Build | 66 (75) | 81 (91) | 86 (92) |
| 200 B | Build | 83 (95) | 116 (128) | 113 (119) |
| 2,000 B | Build | 166 (217) | 163 (208) | 168 (177) |
| 200 B | Verify | 13 (17) | 53 (61) | 44 (46) |
| 2,000 B | Verify | 73 (82) | 115 (129) | 88 (110) |

The chain was the first version, on the wrong guess that a short hash is nearly free. XXH3 is scalar up to 240 bytes, so hashing a record of 160 bytes costs more than copying it. Gathering is faster, and simpler to specify.

Both were slower than 0.3.0 without payloads, so the cause was not the hash: the encoder made five passes over the changes. With two passes:

| Payload | Build, 0.3.0 | Build, now | Verify, 0.3.0 | Verify, now |
|---|---|---|---|---|
| None | 35 (58) | 39 (68) | 6 (7) | 6 (9) |
| 200 B | 47 (86) | 49 (82) | 10 (13) | 28 (45) |
| 2,000 B | 111 (206) | 80 (128) | 51 (58) | 69 (108) |

So the primary saves about 30 ns on a 2 KB transfer, and loses up to 4 ns on a smaller one. A standby pays 20 to 50 ns more for each payload, of the 5,000 ns that a transfer costs it.
The large gain needs scatter-gather frames, which this format allows without a further change.

A payload that is corrupted in memory between its first hash and its copy now makes the frame invalid everywhere. Before, it was committed, and failed only when a client read it.

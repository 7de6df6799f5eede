# The tail

## Problem

At 1,000,000 transfers/s the core thread has about 1 µs for three reads and three writes, while I/O threads read
the same keys and the applier removes old versions. A few accounts take most writes.

## Design

Versions are appended to an arena in log order. A hash index maps a key to its newest entry, and each entry
points to the key's previous one. Eviction only raises the arena's begin address: an index slot below it is free.

- The writer takes no lock. Readers share one lock, which the applier takes exclusively once per batch.
- That same critical section installs a RocksDB snapshot at the applied position. A reader therefore gets a tail
  and a base that fit together, and a read of many keys is consistent without a retry.
- Applied entries stay until half of the budget is used, so the tail is also the cache of hot accounts.
- A prefetch remembers the applied LSN that it saw. It is valid while the evicted LSN has not passed that LSN,
  because every newer write is then still in the tail. That is one comparison per key.
- Only frame ends become visible, so a key's second write in a frame overwrites its entry.
- An entry records when it was superseded, so a batch is coalesced by a sequential scan without hashing.

Considered and not built, so there are no numbers:

| Option | Why not |
|---|---|
| Sharded hash maps with locks | Six lock operations per transfer on lines that readers also write, and one erase per evicted key |
| Chained buckets ordered by address | A cold key that shares a bucket with a hot account walks all of its versions |
| Read RocksDB's latest state and retry if apply passed the read's LSN | A large cold read might never finish |
| Tombstones kept for `WATCH` | They grow without bound. Instead, 4,096 hashed slots hold the last deletion LSN. They can abort a transaction needlessly, only for an absent key whose watch is older than the tail |

## Measurements

`store_benchmark`, thread CPU time in ns per transfer: 3,000,000 transfers, 1,000 uniform accounts, 200 transfers
per frame. The machine was shared, with a load average of 50 to 130 on 32 cores. Each figure is one run, and rows
in one group ran at the same time. Treat differences under 15% as noise. Uniform accounts are the worse case,
since fewer writes share an entry.

| Variant | Execute | Replay |
|---|---|---|
| 256 MiB tail | 1,356 | 1,119 |
| 64 MB tail | 1,228 | 886 |
| | | |
| One cache hint per lookup, 12 keys ahead; `absl::Hash` | 1,199 | 1,035 |
| Hints in bursts of 64; XXH3 | 1,079 | 861 |

I expected about 300 ns for each, and was wrong. In `perf annotate`, 72% of the samples of `replay_frame` were on
the instruction after `prefetcht0`. The likely cause is the page walk: the index is 57 MB and the machine is
virtual. With bursts, the function's share of the profile fell from 4.3% to 1.4%. The hash changed in the same
step, so the table does not separate the two; `hash_key` is 0.8% of the profile.

The hash changed for another reason. The profile showed `std::_Hash_bytes`: Debian's Abseil hashes a
`std::string_view` through the unseeded `std::hash`, so a client could have chosen colliding keys.

What remains is spread over cache misses on index buckets and entries. The benchmark runs all phases of two
replicas on one thread, so its caches are colder than a node's core thread's.

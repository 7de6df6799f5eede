# A retry with another payload of equal hash got success

**Who found it.** [The design](../decisions/ledger-commands.md#payload-identity) had accepted the risk; a model-labelled tester of the clients constructed a collision.

**How it showed.** Two printable payloads of 2 KiB that differ in two digits have one XXH3-128 hash, and need no search. The second got the first one's position instead of `CONFLICT`.

**Cause.** XXH3 is not cryptographic.

**Fix.** A new transfer stores the first 160 bits of SHA-256. A retry of an id with a 16-byte hash is compared by XXH3, because its payload may have expired.

**Rejected.** Comparing the bytes needs a disk read on the core thread, and fails after expiry. A secret seed for XXH3 does not help against collisions that hold for every seed. All 256 bits would make each row 14% larger for ever.

**Cost.** A row has 4 more bytes, which earlier releases cannot read. Hashing 2 KB takes 1.7 µs on a client I/O thread (`openssl speed`, with SHA extensions), or 7% of one core at 40,000 transfers/s.
Ids from earlier releases keep the weaker comparison.

The table compares 0.2.0 with 09a5c7b, which has this and the other fixes to the commit path. Each figure is the median and range of three alternating runs of
`sitelog bench` on a local cluster in tmpfs, on an idle machine with 32 cores: 6 s at `--rate 40000 --poisson`, then 4 s at `--rate 0`. The ranges overlap.

| | p50 at 40,000/s, ms | p99, ms | Closed loop, transfers/s |
|---|---|---|---|
| 0.2.0 | 4.76 (4.70 to 4.80) | 6.8 (5.9 to 7.7) | 259,000 (179,000 to 265,000) |
| With the fixes | 4.82 (4.79 to 4.91) | 6.5 (5.9 to 7.7) | 275,000 (231,000 to 290,000) |

**Tests.** `PayloadHashTest.PayloadsWithOneXxh3HashConflict`; `test_compatibility.py` retries an id of each release.

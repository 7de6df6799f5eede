# Results after the work on throughput

**Result:** the peak of six nodes is 1.2 to 1.45 times that of 0.3.0, and 1.5 to 2.7 times with 20 million accounts. 150,000/s has a p99 of 7 to 9 ms, and 300,000/s is sustained.
**No throughput or latency target of the table below is met in every run, and [several things got slower](#regressions).** No run had a wrong answer.

## Setting

Commit c262e154 and release 0.3.0 (aae5ae8), both with link-time optimization, alternated three times on virtual machines with 32 AMD EPYC cores (family 25, model 1). **Both got their load from the generator of c262e154.**
Unless stated, each case had a new cluster: six nodes on tmpfs, 4 ms between the sites, default settings, evenly spaced transfers of 2 KB on 1,000 Zipf accounts, 64 connections, and no TLS.
A closed loop has 256 requests on each connection. 56 GB of tmpfs were written and freed first, because the first access to memory is slow on these machines.

**A run lasts only 2.5 to 6 s** after its warm-up, so it shows little of compaction and of periodic checkpoints. Five machines were used, so compare only within a row.
Each cell lists the runs in order. CPU steal follows a figure in parentheses if it exceeded 1%. Misses are bold.

## Latency and throughput

```sh
open="--warmup-seconds 2 --seconds 5 --drain-seconds 10" closed="--rate 0 --warmup-seconds 1"
benchmarks/measure.py --dir /dev/shm/b --threads --binary RELEASE --generator build/sitelog "40k;;$open --rate 40000" "150k;;$open --rate 150000" \
  "peak;;$closed --seconds 5" "deep;;$closed --seconds 4 --max-in-flight 1024" "300k;;$open --rate 300000" "no-payload;;$closed --seconds 4 --payload-bytes 0" \
  "tls;--tls;$open --rate 150000 --poisson --connections 10000 --max-in-flight 1" "20M;;$closed --seconds 6 --accounts 20000000"
```

| Measure | Target | This commit | 0.3.0 |
|---|---|---|---|
| Peak, confirmed/s | 600,000, and twice 0.3.0 | **384,469** (8%); **442,848** (6%); **484,831** | 313,939; 309,833; 335,078 |
| Cores of all nodes | | 17.08; 16.76; 18.36 | 13.66; 13.45; 14.56 |
| Confirmed/s for each core | 45,000 | **22,500; 26,400; 26,400** | 23,000; 23,000; 23,000 |
| The primary's core thread, cores | | 0.71; 0.72; 0.78 | 0.94; 0.92; 0.94 |
| Peak with 1,024 requests on each connection | | 393,694 (2%); 454,661; 460,301 | 280,360; 302,418; 315,966 |
| Peak without payloads | | 1,036,625; 1,269,305; 970,444 (2%) | 935,023; 918,891; 932,076 |
| Peak with 20 million accounts | | 389,814 (2%); 377,196 (1%); 396,309 | 146,769 (7%); 243,564; 189,180 |
| Cores of all nodes | | 18.52; 19.41; 18.83 | 13.53; 18.96; 14.47 |
| 300,000/s offered: confirmed/s | | 299,616 (2%); 299,503 (5%); 299,626 (1%) | 255,744; 297,561; 275,085 |
| p50, ms | | 8.65; 7.70; 6.29 | 847; 171; 478 |
| p99, ms | 10 | **30.7; 20.5;** 9.47 | 924; 389; 603 |
| Cores of all nodes | | 13.56; 12.89; 12.28 | 13.19; 14.62; 12.62 |
| 150,000/s: p50, ms | | 5.47; 5.56 (2%); 5.38 | 5.43; 5.55; 5.95 |
| p99, ms | | 7.28; 8.64; 8.04 | 17.95; 11.42; 13.04 |
| Cores of all nodes | | 8.55; 8.30; 8.11 | 8.45; 8.06; 8.17 |
| 150,000/s with TLS on 10,000 connections: confirmed/s | | 149,636 (2%); 149,477; 147,657 (8%) | 129,355 (4%); 139,565 (2%); 149,483 |
| p50, ms | | 12.1; 6.87; 61.1 | 583; 389; 15.3 |
| p99, ms | 10, with 20 million accounts | **51.6; 14.7; 144** | 809; 438; 205 |
| Cores of all nodes | | 14.33; 13.39; 16.33 | 14.40; 13.85; 13.84 |
| 40,000/s: p50, ms | | 4.64; 4.64; 4.55 | 4.79; 4.63; 4.64 |
| p99, ms | 5.0 | **5.57; 5.49; 5.24** | 5.72; 5.76; 5.45 |
| Cores of all nodes | Fewer than 0.3.0 | **5.04; 4.84; 4.77** | 3.39; 3.37; 3.30 |
| Peak of a primary with 16 cores of its own | 1,000,000 | **507,772; 553,062; 606,720** | 450,155 (2%); 453,795; 431,090 |
| The primary's cores; of these, its core thread | | 5.75, 0.71; 6.37, 0.74; 6.53, 0.79 | 5.25, 0.89; 5.01, 0.92; 5.35, 0.93 |

The last case has `--sites main=1,dr=1 --rule "ANY 1 OF standbys"`. `taskset` confined the primary to CPUs 0 to 15, and all other processes to 16 to 31.

The limits that were reached:

- **The peak's limit was not identified.** The window is not it, and neither core thread is saturated: the primary's is at most 79% busy, and the busiest standby's 65%. The link emulator was not sampled.
  Two nodes with idle cores reach only 508,000 to 607,000/s, so the machine's total CPU is not the only limit.
- **The cost for each transfer** is 38 µs against 43, and the target is 22. The primary takes 15 µs, of which the I/O threads take 8. [A standby's time](../decisions/standby-data-path.md) is mostly the kernel's.
- **With TLS** the generator needs 6.3 to 6.6 cores beside the nodes' 13 to 16, and only the run without steal comes near the target.
- **At 40,000/s** the round trip is 4 of the 5.2 to 5.6 ms.

## Faults at 150,000 transfers/s

`benchmarks/failure_gaps.py --path gateway ROW`. Each pair is the gap and the longest wait, in ms. No client got an error.

| Row | Target | This commit | [Commit 05810568](results-0.4.0.md), on another machine |
|---|---|---|---|
| `primary-pause` | 400, 1,000 | **405**, 644; **409**, 580; **409**, 650 | 355, 414; 395, 3,959 (32%); 359, 507 (13%) |
| The same on a second machine | | 397, 606 (2%); 398, 643; 395, 654 | |
| `remote-pause` | 50 | 11, 21 (3%); 5, 27; 7, 19 (1%) | 10, 23; 23, 1,190 (27%); 19, 38 (4%) |

## The rest of the product

The target is that nothing gets slower. The three closed loops ran in this order on one cluster, and so did the three kinds of reads, for 2.5 s each.
The last five tools and reads used a cluster with 200,000 accounts and 450,000 transfers. One Python client with hiredis read pages of 1,000, and may itself be the limit of `LOG.READ`.

| Measure | This commit | 0.3.0 |
|---|---|---|
| Batches of 4 legs, peak/s | 242,972; 214,874 (2%); 264,091 | 128,832 (3%); 166,852; 175,573 |
| `MULTI`, peak/s | 288,166; 264,885; 291,197 | 210,445; 233,487; 225,956 |
| `SET` of 1,850 bytes, peak/s | **67,426; 67,921; 59,209** | 175,589; 198,118; 175,184 |
| Its longest gap, ms | **1,670; 1,812; 1,826** | 202; 114; 196 |
| 100,000 reads/s beside 40,000 transfers/s, p99 in ms: `AFTER` | 2.66; 3.05 (1%); 2.62 | 3.17; 2.84; 3.13 |
| Linearizable | 6.09; 5.99; 6.15 | 6.50; 6.55; 6.58 |
| `TRANSFER.GET` | 0.89; 0.89; 1.01 | 0.83; 0.90; 0.93 |
| `ACCOUNT.SCAN`, accounts/s | 616,574; 502,175; 519,812 | 382,832; 390,836; 369,250 |
| `LOG.READ` of 650,000 transactions, s | 4.15; 4.47; 4.27 | 4.08; 4.56; 4.52 |
| `verify`, s | 0.63; 0.74; 0.67 | 1.00; 1.04; 1.02 |
| `backup --rate 0B` of 0.95 GiB, s | **1.19; 1.18; 1.30** | 1.01; 1.08; 1.07 |
| `restore` of that backup, s | 1.77; 1.98; 1.87 | 1.95; 2.16; 2.13 |
| Catch-up of 3 GB under 40,000/s (`benchmarks.catch_up peer`), s | 1.4; 1.4; 1.2 | 5.9; 5.9; 6.0 |
| The transfers' p99 in its worst interval, ms | 6; 11; 6 | 8; 8; 8 |

The catch-up's 2,200 MB/s exceed `catch_up_rate`, so the node may have taken a checkpoint and left [the old payloads](../decisions/site-return.md) for later. That was not checked. If so, the row compares the time until the node is current, not a copy's speed.

[Payload compression](../decisions/payload-compression.md#in-a-cluster) and [the archive's cost](../decisions/archive.md#after-the-reuse-of-buffers) have their runs in their own entries.

## A rolling upgrade

`benchmarks/upgrade.py rolling --seconds 35` at 40,000/s, from c262e154 to `sitelog_next` of 7e60ebbf, **met its target of 300 ms**. The longest waits were 40, 45 and 44 ms, and the gaps 27, 31 and 32 ms.
They came from the primary's handover and the finalization; no other step exceeded 16 ms. No client got an error or retried, and steal was at most 1%.

## Regressions

None is fixed. Each cause is a guess that was not tested.

| Regression | What is known | Guess |
|---|---|---|
| A closed loop of large `SET`s stalls for 1.7 to 1.8 s, and confirms a third as much | Clients got 17,000 to 29,000 `BUSY` replies, and the nodes were mostly idle. A new cluster confirmed 113,924, 136,041 and 112,434/s with gaps of 0.6 to 0.7 s and as many `BUSY` replies. Its checkpoint and flush threads together used one core | Values fill the memory for unwritten rows, and writes wait for a whole [checkpoint](../decisions/store-partitions.md) |
| The gap after a silent primary is 40 to 50 ms longer, and misses its target on one of two machines | The new primary serves 31 to 34 ms after the claim, which follows 300 ms of silence. So about 60 ms pass between that and the first confirmation | The first resends form larger frames and batches |
| 40,000/s takes 1.5 more cores | The primary uses 2.9 cores instead of 1.65: 1.85 in its I/O threads, and 0.93 in its core thread | Busy connections [stay on more I/O threads](../decisions/io-thread-costs.md#moves) than the load needs, and each wakes the core thread |
| `AFTER` reads on a new cluster were retried after a disconnect 58, 170 and 133 times; never on 0.3.0 | Every read was answered. `sitelog_next` of 7e60ebbf, which has 709a5deb, had 153, 154 and 43 | None. The first guess, the checkpoint of a late voter that 709a5deb prevents, was wrong |
| A backup takes a sixth longer | That is 0.1 to 0.2 s here, so it may be a fixed cost | It first writes the store's checkpoint |

## Not run

- Any Intel machine, separate machines, the first version (47fb1e6), and any steady load for longer than 6 s.
- Twice the peak offered; TLS together with 20 million accounts; 100 million accounts for 10 minutes; 500 million accounts.
- A rolling upgrade at 150,000/s, 0.3.0 on a real disk, and the other rows of `failure_gaps.py`.

# The final results of 0.4.0

**Result:** a silent primary stops confirmations for 0.34 to 0.38 s at 150,000 transfers/s, and no transfer waits longer than 0.45 s. 300,000/s has a p99 under 10 ms. The peak is 1.6 times that of 0.3.0, and 3.5 times that of the first version.
**The targets for the peak, the cost of a transfer, the p99 with TLS, a slow path through a gateway and the gateway's cost are missed.** No run had a wrong answer. Misses are bold.

## Setting

The figures are of commit 95922d0a, with link-time optimization; a few small fixes followed it. **Rows marked † are of 9ff939ca,** before the last fixes of the I/O threads, the gateway's window, large values and trimming.
Release 0.3.0 (aae5ae8) and the first version (47fb1e6) got their load from the same generator as the commit beside them, in alternating runs.

Six virtual machines with 32 AMD EPYC cores (family 25, model 1) were used, so compare only within a row. Unless stated, each case had a new cluster: six nodes on tmpfs, 4 ms between the sites, default settings,
evenly spaced transfers of 2 KB on 1,000 Zipf accounts, 64 connections, no TLS, and 3 to 10 s after a warm-up. Each cell lists the runs in order. CPU steal follows in parentheses if it was 2% or more.
The long runs, the overload and the upgrade had `payload_retention = "2s"` and `min_log_bytes = "128MiB"`, so that the log fits in memory; the last two also had `max_replay_bytes = "2GiB"`.

The limits come from `measure.py --host` in the same runs. "76+22%" is a thread that ran for 76% of the time, and waited for a core for 22%. The link emulator spins, so its share shows nothing.

## The commit path

| Case | Target | 0.4.0 | 0.3.0 | Limit |
|---|---|---|---|---|
| Peak, confirmed/s | 600,000, and twice 0.3.0 | **460,264** (2%); **470,863; 481,960** | 290,809; 283,309; 305,619 | The primary's core thread: 75+21, 76+22 and 75+22%, with 23 of 32 cores busy. See [the experiments](../decisions/peak-limit.md) |
| Confirmed/s for each core | 45,000 | **25,700; 26,200; 26,200** | 22,700; 22,000; 23,200 | 38 µs a transfer: 15 on the primary, and up to 5 on each standby |
| 300,000/s: p99, ms | 10 | 9.72; 9.86; 8.21 | 764; 1,158; 600, at 244,000 to 270,000/s | The core thread runs 75 to 78% of the time. [Other hosts](../decisions/peak-limit.md#the-p99-at-300000s) had up to 19 ms |
| 150,000/s for 30 s: p99, ms | | 8.45; 8.02; 7.48 | | |
| Twice the peak offered, 32 requests on each of 10,000 connections, timeout 1 s: share of those connections' peak † | 90% | 101%; **89%; 84%**, or 339,685; 324,833; 302,196/s | 104%; 105%; 101%, or 226,000 to 241,000/s | The host: 28 of 32 cores busy, the core thread 56+33%, a generator thread 85+13% |
| The same on a noisy host † | | **53%** (41%); **81%** (12%); **85%** (18%) | | Steal |
| There, with one request on each connection † | | 98% (40%); **86%** (12%); 90% (19%) | | Steal |
| p99 of another client after the overload, quiet host † | Normal within 2 s | 6 ms in the next second, in each run | 6 to 7 ms | |
| 150,000/s with TLS on 10,000 connections and 20 million accounts: p99, ms | 10 | **53.7** (2%); **29.7; 124** (5%) | | Waits for a core, with 24 of 32 busy: the core thread 60+25%, a generator thread 80+13%. The generator's own p99 lag is 8, 6 and 39 ms |
| The same on a noisy host † | | **12,288** at 47,770/s, with 638,307 unanswered (36%); **183** (2%); **2,963** at 115,253/s (16%) | | Steal; in the second run, a write thread 48+33% |
| The same with 1,000 accounts | | 15.7; 13.4; 23.3 (3%) | 337; 978; 690, at 128,000 to 148,000/s | |
| 100 million accounts and 50,000 reads/s for 10 minutes: p99, ms; one run † | 10, and the last minute as good as the first | **21.4**; the last minute was the best | | [Below](#100-million-accounts) |
| A primary with 16 cores of its own, and one standby: peak | 1,000,000 | **571,493; 535,614** (4%); **569,346** | 533,530; 455,150 (2%); 492,421 | The link emulator's one thread, by [experiment](../decisions/peak-limit.md). The core thread runs 67 to 75% of the time |
| 40,000/s: p99, ms | 5.0 | **5.66; 5.54; 5.43** | 5.42; 6.62; 5.64 | The round trip is 4 ms, and p50 is 4.6 to 4.7. The rest was not traced |
| Cores of all nodes | Fewer than 0.3.0 | **3.94; 3.80; 3.65** | 3.29; 3.57; 3.43 | The primary takes 1.8 to 2.0, against 1.6 to 1.8 |
| 500 million accounts; one run † | 150,000/s | Held | | [Below](#500-million-accounts) |
| `SET` of 1,850 bytes: peak | Not slower | **160,119; 154,908; 158,564** | 172,746; 179,705; 180,715 | RocksDB's flush thread runs 71 to 77% of the time on each node, and is the busiest |
| Its longest gap, ms | | 140; 139; 133 | 208; 184; 152 | |
| Peak without payloads | | 1,261,200; 1,289,138; 1,347,102 | | |
| Six nodes on one disk, 40,000/s: p99, ms | | 7.00; 6.48; 6.55 | | |
| The same on a noisy host † | | 31.7 (20%); 14.5 (9%); 12.9 (6%) | 24.6 (17%); 11.0 (2%); 7.09 | Steal |
| The peak on that disk † | | 156,842 (37%); 145,089 (8%); 97,741 | 138,795 (17%); 153,396 (7%); 151,608 | The disk is 96 to 100% busy, at 1.8 to 3.1 GB/s |

**During an overload by pipelining clients, another client starves.** The p99 of 5,000/s on 64 other connections grew steadily to 4.0 to 4.1 s in 7 s, to 6.0 s on the noisy host, and to 4.9 s on 0.3.0. With one request on each overloading connection, it stayed under 0.25 s.

[The previous results](results-throughput.md#the-rest-of-the-product) have batches, `MULTI`, reads, scans, `LOG.READ`, catch-up, `verify`, backup and restore. [Separate machines](separate-machines-0.4.0.md#the-final-check) have their own entry.

### Baselines

| One quiet host † | 0.4.0 | 0.3.0 | 47fb1e6 |
|---|---|---|---|
| Peak | 456,096 (5%); 487,134; 510,031 | 296,484; 332,287; 325,860 | 136,486; 136,914; 137,199 |
| 40,000/s: p99, ms | 5.55; 5.47; 5.25 | 7.15; 5.40; 5.74 | 6.66; 6.32; 6.12 |

The peers were not run again. Their recorded figures, for six replicas on tmpfs on such a machine after brief tuning: Kafka 4.4 without fsync peaked at 222,000 to 237,000/s, or 42,000 for each core, with a p99 of 12.0 to 12.5 ms at 40,000/s.
TigerBeetle 0.17, which has no payloads, peaked at 474,000 to 571,000/s, and had a gap of 0.32 to 0.36 s after a paused leader. So Kafka needs less CPU for each record, and TigerBeetle's gap is as short.

### 100 million accounts

```sh
RETENTION="--set storage.payload_retention=2s --set storage.min_log_bytes=128MiB"
taskset -c 22-31 benchmarks/sustained.py --cpus main1=0-13 --cpus dr1=14-17 --cpus dr2=18-21 --store-parent dr2=/var/tmp \
  --up-options="--tls --shared-session --sites main=1,dr=2 --rule 'ANY 1 OF remote' $RETENTION" \
  " --rate 150000 --poisson --connections 10000 --max-in-flight 1 --threads 8 --read-rate 50000 --read-kind linearizable --sample-size 256"
```

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The median p99 of its seconds, ms | 28.9 | 15.4 | 14.0 | 12.0 | 12.9 | 11.7 | 11.9 | 13.5 | 11.8 | 11.5 |
| The worst | 78 | 74 | 31 | 25 | 54 | 28 | 26 | 27 | 27 | 23 |
| The largest node's memory, GiB | 7.5 | 7.3 | 7.4 | 7.5 | 7.6 | 7.8 | 7.9 | 8.6 | 8.7 | 8.7 |

Both rates held, with a p50 of 7.4 ms, a longest gap of 18 ms and 0.1% steal. The primary used 10.2 cores, and a standby 1.7. A store ended at 16 to 17 GiB.
The busiest threads were the generator's: 93+2% on average, and 98% running in the worst tenth of the seconds. Its own p99 lag was 4.3 ms. The primary's core thread had 78+4%. Compaction was idle in the worst seconds.
So this machine cannot separate the product's tail from the generator's.

### 500 million accounts

`sustained.py --accounts 500000000 --seconds 30 --restart-seconds 60`, with one standby whose store was on the disk, `memory_bytes = "100GiB"` and Poisson arrivals. The accounts were created in 247 s. A node had 33 to 36 GiB resident, and a store of 24 to 28 GiB.

| 150,000/s | p50, p99 in ms | Limit |
|---|---|---|
| Zipf, directly after the creation | 5.6, 421 | For 12 s the log's flush thread of both nodes ran 90 to 97% of the time, instead of 10%. The logs were on tmpfs, so the kernel's page allocation is likely; that is not proved |
| Uniform, afterwards | 5.3, 7.5 | |
| Zipf, after both nodes were killed; they served again after 1.7 s | 14.6, 987 | Loading the account tables took 8 cores on each node, and 27 of 32 were busy. The standby took about 45 s, and the primary had not finished after 60 s |

## Faults at 150,000 transfers/s

`benchmarks/failure_gaps.py --path gateway ROW`. Each pair is the gap and the longest wait, in ms. Every case had the expected failovers, and no client got an error. Steal was up to 15%, and mostly under 7%.
The gaps of 0.3.0 are [from another machine](results-0.4.0.md#faults-at-150000-transferss), and did not alternate with these.

| Row | Target for the gap | Runs | 0.3.0's gap |
|---|---|---|---|
| `primary-pause` | 400, and a wait of 1,000 | 360, 410; 350, 434; 343, 405 | 5,008 to 5,059 |
| The same on direct connections | The same | 352, 419; 355, 442; 350, 408 | |
| `primary-power` | The same | 351, 416; 349, 393; 361, 419 | |
| `primary-drop` | The same | 349, 417 | |
| `primary-twice` | The same | 379, 435; 361, 444; 351, 406 | |
| `partial-disk` | 1,000 | 767, 792; 736, 752; 677, 694 | 5,040 to 5,070 |
| `partial-send` | 1,000 | 356, 450; 356, 426; 358, 439 | |
| `partial-receive` | 1,000 | 742, 811; 753, 793; 751, 807 | |
| `with-local-remote` | 500 | 343, 397; 350, 418; 356, 433 | No result in 40 s |
| `with-local-local` | 500 | 358, 433 | |
| `with-monitor-etcd` | 1,000 | 361, 425; 471, 528; 381, 433 | 4,963 to 5,020 |
| `remote-pause` | 50 | 39, 93; 5, 13; 14, 46 | 13 to 16 |
| `local-pause` | 50 | 6, 47; 19, 27; 6, 33 | |
| `remote-crash`, `-drop`, `-disk`, `-send`, `-receive`, once each | 50 | 10, 45; 18, 114; 16, 76; 40, 152; 15, 63 | |
| `remote-backlog`, with 55,000 to 57,000 waiting | 50 | 16, 691; 16, 668; 11, 646 | 19 to 38 |
| `local-backlog` | 50 | 20, 444 | |
| `three-sites` | 1,000 | 639, 685; 636, 708; 643, 692 | 5,048 to 5,056 |
| `site-main-1s` | 1,100 | 1,046, 1,076; 1,031, 1,056; 1,046, 1,063 | 5,023 to 5,057 |
| `site-dr-1s` | 1,100 | 1,066, 1,233 | |
| `large-packets` | 10,000 | 7,159, 7,693; 7,187, 7,402; 7,173, 7,612 | |
| `path-20`, at 40,000/s: p99 | 10 | **16.4; 16.7; 11.0** | p99 6.7; 12.0; 11.2 |

**The limit of `path-20` was not measured.** Those runs had 1 to 2% steal, and no control without the bottleneck. Commit 05810568 had 7.3 ms in its two quiet runs, so a regression is not excluded.
An earlier attempt at this table ran out of time in all three runs, and its script lost the output. It asked for 19 rows in less than 180 s, and a row takes about 10 s.
[An hour on a loaded machine](../decisions/failure-detection.md) had no failover, on an earlier commit.

## The gateway

| Case | Target | Runs | Limit |
|---|---|---|---|
| The longest wait minus the direct gap, ms: silent primary | 50 | **58; 79; 55** | The backlog's drain. Direct clients wait as long: 67; 87; 58 |
| Crash | 50 | 36; 48; **65** | The same: 58; 52; 65 |
| Switchover | 50 | 39; 47; 41 | |
| Rule change | 50 | 50; 20; 10 | |
| Added latency at 40,000/s: p50, ms | 0.2 | 0.15; 0.10; 0.14 | These ran on the cluster that the aborted attempt had left, not on a new one |
| p99, ms | 1 | 0.12; -0.11; 0.91 | |
| 100,000 TLS connections at 150,000/s: p99, ms | 15 | **52; 74; 46**; the rate held | The eight gateways take 8.1 cores and the generators 7.6, beside the six nodes. Single threads were not sampled |
| A silent primary at 100,000/s on those | No handshake or error | None; waits of 438; 470; 519 ms | |
| Unpipelined requests/s for each core | 100,000 | **62,863; 60,145; 63,074** | Its thread uses a whole core. [A server that only answers `OK`](../decisions/gateway.md) reaches 80,000 to 86,000 |
| An idle connection | 20 KiB | 3 KiB, or 17 with TLS, [on an earlier commit](../decisions/gateway.md) | |
| Separate machines | 1.5 times the batched p99 | [**Three of six rounds**](separate-machines-0.4.0.md#the-second-run) | Steal |

## The ledger, the archive and upgrades

| Case | Target | Runs | Limit |
|---|---|---|---|
| A plain transfer's peak | Loses at most 2% | 459,894; 480,611; 468,188. Not isolated: no build lacks only these commands | |
| Reserve and settle, with 512 requests on each connection | 2.5 transfers | 274,785; 289,827; 279,034/s, or 1.7 transfers | The core thread, 93+6% |
| History on both accounts | 30% | 310,465 (4%); 331,674; 312,327/s (3%), or **32%; 31%; 33%** | The core thread: 83+12, 86+11 and 79+17% |
| A page of 1,000 entries: p50 and maximum of 200, ms; one run | 10 | Old entries 2.0 and 7.8; recent ones 6.6 and **16.2** | Recent pages include a read barrier of 4 ms. The maximum was not traced |
| Late settlements across a silent primary; one run | None | None of 196,166 | |
| A million expiries | 1 ms more | [**Missed in one of two runs**](results-0.4.0.md#reservations-and-history) on an earlier commit | Not measured |
| The archive: added p99 at 150,000/s; 300,000/s; lag | 0.5 ms; keeps up; 5 s | [**About 2 ms; not shown**; at most 2.8 s](../decisions/archive.md#after-the-reuse-of-buffers), on an earlier commit | Steal of over 20% at 300,000/s |
| A site's return; 3 TB | | See [the return](../decisions/site-return.md) and [the run](three-terabytes.md) | |
| A rolling upgrade at 150,000/s: longest wait, ms † | 300 | No result; 256 (25%); 173 (9%). No error | The first run's 30 s of load ended before the upgrade, with about 40% steal just before it |

## Later runs on f0ad0a33

That commit has the last fixes of the product. These runs used two further machines, and fill gaps of the tables above.

| Fault at 150,000/s, through a gateway | Target for the gap | Gap and longest wait, ms |
|---|---|---|
| `partial-send-all` | 1,000 | 361, 438 (7%); 371, 465; 376, 425 (3%) |
| `partial-receive-all` | 1,000 | 773, 830; 764, 811; 779, 833 (3%) |
| `local-crash`, `-power`, `-drop`, `-disk`, `-send`, `-receive`, and `remote-power`; three runs each | 50 | 3 to 19, and 12 to 34 (up to 21%) |
| `site-main-3s` | 3,100 | 3,030, 3,057; 3,050, 3,095; 3,012, 3,045 (3%) |

**`path-20` meets its target on direct connections:** a p99 of 8.0, 7.3 and 8.0 ms, alternating with 7.0, 7.3 and 6.3 ms of 0.3.0. Without the bottleneck it was 5.9, 6.3 and 5.9 ms. The runs through a gateway were not repeated.

**The limit of the p99 at 40,000/s is the emulated link.** At only 1,000/s the p99 was 5.21, 5.24 and 5.20 ms, which already misses 5.0. At 40,000/s it was 5.4 to 6.3 ms in six runs. In the three with `time_breakdown.py`,
the mean commit spent 4.3 ms on the path, 0.14 ms or less in execution and 0.03 ms on disks, and the remote acknowledgement alone had a p99 of 5.4 ms. The primary's core and write threads took 1.5 to 1.7 cores, two thirds of it in the kernel.

**The limit of 100,000 TLS connections is the machine's cores.** A script that read every thread's `schedstat` each second ran beside the load, and took some CPU time itself.
These runs **did not hold 150,000/s:** they confirmed 101,577, 112,851 and 134,422/s, with a p99 of 4.2, 3.0 and 1.4 s, no error and 1 to 4% steal. 24 to 28 of the 32 cores were busy.
The busiest thread of the gateways, of the generators and the primary's core thread each ran 37 to 54% of the time, and waited for a core for 38 to 44%. So the earlier runs, which held the rate, had little margin.

## Seen once

A trial of `gateway_load.py` on 9ff939ca, at 800 transfers/s with a silent primary on a machine with a load average of about 100, had a gap of 10 s and no error. Its logs were not kept.
Two repetitions on 95922d0a under a similar load had one failover each, and gaps of 2.0 and 0.8 s.

## Not run

- Any Intel machine, the peers, and a second run with 100 or 500 million accounts.
- 0.3.0 with TLS and 20 million accounts, whose one run's output was lost, and 0.3.0 for 30 s.
- The archive, the expiries and the upgrade from 0.3.0 on this commit. `id_retention` is not built.

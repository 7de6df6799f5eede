# Measurements on one shared disk

These were the manual's figures before the request path and replication were rebuilt. `benchmarks/run-suite floor headline peak load saturation
gaps tls reads interfaces` produced them, and `gnuplot benchmarks/plot-latency.gnuplot` the chart.

## Setting

The default [local cluster](../../docs/local-cluster.md): six nodes, 4 ms between the sites, the default rule, `fdatasync` and checksums.
[`sitelog bench`](../../docs/bench.md) sends transfers of 2 KB on 1,000 Zipf-distributed accounts, and times each from its scheduled send.
No run had a wrong answer. Each cell lists three runs of commit e865370 in order, each on a new cluster. A run lasts 3 to 5 s after a
warm-up, unless stated. Where a cell has six runs, the last three are from a second machine of the same type.

The virtual machine has 32 AMD EPYC cores, 128 GiB, one virtio disk, ext4 and Linux 7.3. Its host is shared. **A figure in italics is from a run with
over 3% CPU steal**, which reached 53%; steal is the share of the cores' time that the host withheld.

Such a disk can fall to 420 to 490 MB/s once the host's cache is full, and six replicas write 490. That rules out longer runs of six replicas on it,
and the peaks are bursts.

## Targets

| Measure | Target | Result | Met without steal |
|---|---|---|---|
| p50 at 40,000/s, 20 s | 5.2 ms | 5.31, *22.0*, *12.0*, *19.9*, *25.6*, 5.47 | No |
| p99 | 6.5 ms | 6.66, *93.8*, *41.1*, *46.7*, *5,091*, 7.57 | No |
| p99.9 | 10 ms | 9.4, *124*, *61.3*, *68.2*, *5,943*, 12.3 | In one of two runs |
| Highest rate with p99 at most 10 ms | 100,000/s | 80,000, *none*, 60,000; 100,000 gives 12.3, *1,641*, 24.2 ms | No |
| Peak, closed loop | 120,000/s | 180,000, *88,000*, *92,000*, *118,000*, *65,000*, 121,000 | Yes |
| Peak without payloads | 1,000,000/s | 898,000, *443,000*, 849,000 | No |
| Peak with one account in every transfer, against uniform accounts | Within 10% | -9%, *+17%*, -1% | Yes |
| p99 with 10,000 connections at 40,000/s | 8 ms | *2,836*, *344*, 7.73 | Yes |
| Rise of p99 beside 100,000 reads/s | Under 1 ms | In the [one run without steal](#reads), -1.0 to +0.8 ms from memory and 2.7 from the disk | From memory |
| Goodput with 320,000/s offered | Within 10% of the peak | 186,000, *86,000*, 131,000, after peaks on uniform accounts of 182,000, *70,000*, 140,000; at most 649 MiB a node | Yes |
| Latency after that overload ends | Recovers in 2 s | p99 5.6, *21.6*, 8.0 ms in the second second; 5.6, *24.7*, 5.8 before | Yes |
| Cores at 40,000/s: primary | 2 | 1.95, *1.53*, *1.68*, *1.45*, *1.28*, 1.95 | Yes |
| Busiest standby | 1 | 0.74, *0.40*, *0.44*, *0.38*, *0.34*, 0.72 | Yes |
| Idle | Near zero | At most 0.02 on each node | Yes |
| Cost of TLS in p99 at 40,000/s | Under 10% | [*+4%*, -43%, +24%](#tls) | In one of two runs |

![Latency against load](../../docs/images/latency-against-load.svg)

The 20 s runs include segment changes, ingestion into RocksDB and its first compactions. Five confirmed 40,000/s. The one with a p99 of 5 s confirmed
37,100/s and had a gap of 0.9 s; whether steal or the disk caused that is unknown.

## Hardware limits

The floor is the round trip plus one flush, including the wait for the previous flush. It was measured just before each 20 s run.

| At 80 MB/s for each log | p50, ms | p99, ms |
|---|---|---|
| Floor with one log on the disk | 4.25, 4.40, 4.48, 4.92, 4.36, 4.26 | 4.55, 6.46, 6.95, 9.66, 4.77, 4.63 |
| Floor with six logs on the disk | 4.90, 8.68, 8.22, 9.26, 5.55, 5.16 | 5.92, 43.1, 18.9, 20.1, 7.05, 6.86 |
| sitelog, as a multiple of the second floor | 1.08, *2.5*, *1.5*, *2.2*, *4.6*, 1.06 | 1.13, *2.2*, *2.2*, *2.3*, *722*, 1.10 |

| Resource | Cost of one transfer | Limit, transfers/s | Reached |
|---|---|---|---|
| The shared disk, sampled for 2 s | 6 x 2,037 bytes | 164,000, 98,000, 102,000, 95,000, 120,000, 121,000 | 110%, *91%*, *90%*, *124%*, *54%*, 100% |
| The link | 2 x 2,037 bytes | 307,000 at 10 Gbit/s | |
| The primary's network | 5 x 2,037 bytes | 123,000 at 10 Gbit/s | Not limiting on loopback |

Without payloads, [applying to RocksDB limits first](../decisions/executor-throughput.md), and then the primary's core thread.

## Other requests

At 40,000/s except in the last two rows.

| Workload | p50, ms | p99, ms | Limit |
|---|---|---|---|
| `TRANSFER`, for comparison | *40*, *12*, 5.6 | *171*, *25*, 7.5 | |
| Remote standbys at `received` | *35*, *16*, 4.8 | *100*, *45*, 5.5 | |
| Remote standbys at `replayed` | *63*, *14*, 5.6 | *155*, *55*, 7.9 | |
| `MULTI` with a `TRANSFER` and a `SET` | *98*, *16*, 6.1 | *372*, *46*, 8.8 | |
| `TRANSFER.BATCH` of four legs | *85*, *21*, 6.3 | *183*, *42*, 8.8 | |
| `INCRBY` | *7*, *10*, 5.2 | *26*, *23*, 5.9 | |
| `SET` of 1,850 bytes | *17*, *22*, 6.5 | *83*, *110*, 11.4 | The disk: RocksDB writes values a second time |
| 1 MiB payloads, 16 in flight | *113*, *74*, 58 | *246*, *133*, 99 | The disk: *125*, *203*, 271/s |
| One unpipelined client | 5.7, 5.4, 4.9 | 9.1, 7.6, 5.8 | The round trip: 167, 181, 201/s |

## Reads

100,000 reads/s offered on their own connections, beside 40,000 transfers/s.

| Read | Reads/s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| None | | | *171*, *25*, 7.5 |
| `AFTER`, on the standbys | *99,300*, *99,900*, 99,900 | *77*, *4.1*, 2.5 | *197*, *11*, 7.2 |
| Linearizable | *97,500*, *99,800*, 99,900 | *125*, *31*, 6.5 | *209*, *42*, 8.3 |
| `TRANSFER.GET`, transfers without payloads | *99,400*, *99,700*, 99,900 | *35*, *15*, 1.2 | *71*, *32*, 6.5 |
| `TRANSFER.GET`, payloads that fit the cache | *11,400*, *99,800*, 99,900 | *5,460*, *108*, 2.2 | *601*, *54*, 7.8 |
| `TRANSFER.GET`, payloads that do not (`--sample-size 100000`) | *0*, *38,400*, 88,500 | Over 1,000 | *467*, *92*, 10.2 |

An uncached payload costs one disk read, so the disk's random reads bound the last row. Its runs ended with *537,000*, *307,000* and 57,000 requests
without a final answer, and the first run of the row above with *442,000*.

## TLS

| | Without | With |
|---|---|---|
| p50 at 40,000/s, ms | *6.84*, 6.42, 5.25 | *6.43*, 6.03, 5.41 |
| p99 at 40,000/s, ms | *35.7*, 14.8, 6.7 | *37.0*, 8.5, 8.3 |
| Primary's cores at 40,000/s | *1.77*, 2.08, 1.90 | *2.27*, 2.39, 2.22 |
| Peak, transfers/s | [See above](#targets) | *128,000*, 121,000, 164,000 |

## Gaps during faults

The longest time without a confirmation at 40,000/s. Every scheduled transfer was confirmed, and every balance was right.

| Fault | Target | Gap |
|---|---|---|
| A remote standby is killed | Under 20 ms | 6, *8*, 7 ms |
| A remote standby is paused | Under 20 ms | 6, *9*, 6 ms |
| A local standby is killed | Under 20 ms | 7, 7, 6 ms |
| The primary crashes | 1 s | 71, 69, 107 ms |
| The primary goes silent | 6.5 s | 5.09, 5.02, 5.03 s |
| Switchover | 250 ms | 53, 34, 27 ms |
| Rule change | 250 ms | 30, 43, 26 ms |

[A slow primary](../../docs/slow-primary.md#what-to-expect) has the gaps of a hung disk, a one-way cut and a lost site.
While only one remote standby is left, any stall of its disk or CPU is a gap.

## Comparisons

The [baseline](baseline.md), commit 47fb1e6, ran three minutes after each of the first three runs under [Targets](#targets).

| Measure | The baseline |
|---|---|
| Confirmed/s of 40,000 offered for 20 s | 35,100, *35,300*, 36,000 |
| p50, ms | 8.8, *36.5*, 12.7 |
| p99, ms | 4,035, *3,998*, 4,057 |
| Peak, transfers/s | 104,000, 74,000, 77,000 |
| Cores of the primary | 2.28, *2.19*, 2.21 |

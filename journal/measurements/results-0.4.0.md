# The results of 0.4.0

**Result:** a silent primary stops confirmations for 0.36 to 0.40 s instead of 5.0 s, and each measured fault met its target for the gap in every run.
The limit of 1 s on a transfer's wait was missed in the run with the most CPU steal. **The throughput targets are missed, and these runs show no higher peak than that of 0.3.0.**
100,000 TLS connections pass a failover without an error, but miss their latency target. No payment settled late.

## Setting

Commit 05810568 and release 0.3.0 (aae5ae8), both built with `make`, alternated three times on one virtual machine with 32 AMD EPYC cores (family 25, model 1). Each case had a new cluster:
six nodes on tmpfs, 4 ms between the sites, default settings, evenly spaced transfers of 2 KB on 1,000 Zipf accounts, 64 connections, and no TLS. Both releases got their load from the generator of 05810568.
44 GiB of tmpfs were written and freed before the first run, because the first access to memory is slow on these machines.

Every answer was checked. No finished case had an error or a wrong answer. **Only the first pair of runs had a quiet host.** CPU steal follows a figure in parentheses if it exceeded 1%. Misses of 0.4.0 are bold.

## Latency and throughput

Direct connections, for 5 s after 1 or 2 s of warm-up; the last two loads ran for 4 s.

```sh
benchmarks/measure.py --dir /dev/shm/b "40k;;--warmup-seconds 2 --seconds 5 --rate 40000" "150k;;--warmup-seconds 2 --seconds 5 --rate 150000" \
  "peak;;--warmup-seconds 1 --seconds 5 --rate 0" "deep;;--warmup-seconds 1 --seconds 4 --rate 0 --max-in-flight 128" "300k;;--warmup-seconds 1 --seconds 4 --rate 300000"
```

| Measure | Target | 0.4.0: run 1 | Run 2 | Run 3 | 0.3.0: run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|---|
| 40,000/s: p50, p99 in ms | p99 5.0 | 4.80, **5.82** | 11.05, **26.8** (21%) | 4.82, **6.83** | 4.65, 5.27 | 4.65, 5.66 | 5.16, 9.35 (2%) |
| Cores of all nodes | Fewer than 0.3.0 | **3.67** | **3.89** | **3.57** | 3.31 | 3.27 | 3.66 |
| 150,000/s: p50, p99 in ms | p99 10, under a harder load | 5.90, **14.0** | 6.03, **779** (6%) | 6.31, **33.2** | 6.20, 17.3 | 6.15, 19.3 | 6.85, 262 (5%), at 145,600/s |
| Cores of all nodes | | 8.73 | 8.98 | 7.78 | 8.22 | 8.04 | 8.29 |
| Closed loop, confirmed/s | 600,000, and twice 0.3.0 | **300,689** (1%) | **262,898** (7%) | **241,811** (11%) | 304,074 | 300,424 | 178,690 (11%) |
| Its p50, p99 in ms | | 13.4, 22.3 | 12.8, 44.0 | 16.6, 27.3 | 13.2, 19.6 | 13.5, 20.5 | 22.6, 34.9 |
| Cores of all nodes | | 13.12 | 12.04 | 10.55 | 13.28 | 12.91 | 8.77 |
| Confirmed/s for each core | 45,000 | **22,900** | **21,800** | **22,900** | 22,900 | 23,300 | 20,400 |
| Closed loop with 128 requests on each connection, confirmed/s | | 319,659 | 120,834 (27%) | 265,565 (13%) | 308,671 | 297,044 | 224,146 (7%) |
| Cores of all nodes | | 13.78 | 6.81 | 11.43 | 13.93 | 12.07 | 9.55 |
| 300,000/s offered: confirmed/s, p99 in ms | p99 10 | 299,074, **276** | 98,399, **8,139** (30%) | 270,790, **709** (10%) | Not run | | |

- **The peak is that of 0.3.0.** The quiet pair differs by -1%, and by +4% with the larger window, and a core confirms as much as before. [Switches within one build](../decisions/scatter-gather-frames.md) had shown 303,000 to 339,000/s,
  and up to 383,000/s with that window, on other hosts. Their control was this release without those changes, at 258,000 to 278,000/s, and not 0.3.0. So the changes may only have recovered what the release had lost elsewhere; that was not tested.
- **40,000/s costs slightly more than in 0.3.0:** 0.15 ms at the median, and a tenth more CPU, in the two runs of each without steal. The cause was not measured.
- These runs did not sample the threads. The limits that earlier runs reached are [the primary's core thread](../decisions/scatter-gather-frames.md) at the peak, and [write admission and moved connections](tail-latency-at-150000.md) at 150,000/s.

## Faults at 150,000 transfers/s

Each cell is the longest gap in confirmations and the longest wait of a transfer, in ms. 0.4.0 was measured through a gateway, and 0.3.0, which has none, on direct connections.
Every finished case had the expected number of failovers, and no client of the gateway got an error or lost its connection.

```sh
benchmarks/failure_gaps.py --path gateway ROW
benchmarks/failure_gaps.py --path direct --extra-seconds 5 --binary RELEASE_0_3_0 --generator build/sitelog ROW
```

| Row | Target: gap, wait | 0.4.0: run 1 | Run 2 | Run 3 | 0.3.0: run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|---|
| `primary-pause` | 400, 1,000 | 355, 414 | 395, **3,959** (32%) | 359, 507 (13%) | 5,017, 5,221 | 5,059, 5,171 | 5,008, 5,618 (2%) |
| `primary-twice` | 400, 1,000 | 356, 429 | 361, **1,331** (19%) | 360, 461 (3%) | Not run | | |
| `partial-disk` | 1,000 | 670, 772 | 697, 758 | 746, 772 (7%) | 5,040, 5,835 | 5,070, 5,287 | 5,070, 6,276 (1%) |
| `with-local-remote` | 500 | 363, 463 | Out of time | 355, 467 (2%) | No result in 40 s | No result in 40 s | Out of time |
| `with-monitor-etcd` | 1,000 | 369, 472 | 437, 2,847 (29%) | 434, 538 (8%) | 4,963, 5,116 | 5,020, 5,342 | 5,003, 5,780 (1%) |
| `remote-pause` | 50 | 10, 23 | 23, 1,190 (27%) | 19, 38 (4%) | 14, 471 | 13, 484 | 16, 848 (7%) |
| `remote-backlog` | 50 | 48, 739 | 18, 1,394 (10%) | 23, 689 | 38, 5,499 | 19, 5,760 | 31, 5,780 (4%) |
| Its backlog at the pause | | 54,955 | 158,447 | 54,631 | 751,025 | 804,328 | 795,590 |
| `three-sites` | 1,000 | 641, 703 | 692, 1,611 (21%) | 647, 769 (5%) | 5,055, 5,428 | 5,048, 5,183 | 5,056, 5,593 (2%) |
| `site-main-1s` | 1,100 | 1,055, 1,096 | 1,059, 1,104 | 1,019, 1,061 | 5,030, 5,135 | 5,023, 5,173 | 5,057, 5,595 (2%) |
| `large-packets` | 10,000 | 7,155, 7,569 | 7,257, 8,481 (6%) | 7,154, 7,698 | Cannot emulate it | | |
| `path-20`, at 40,000/s | | 6, 18 | 10, 31 (10%) | 6, 22 | 5, 12 | 7, 21 (5%) | 10, 40 (1%) |
| Its p99 | 10 | 7.3 | **15.5** | 7.3 | 6.7 | 12.0 | 11.2 |
| `change-switchover` | The wait is the gap + 50 | 32, **86** | 74, **986** (24%) | 40, **121** (5%) | Not run | | |

- "Out of time" means that the run had used its 200 s before that row. The logs of 0.3.0's two timeouts were not kept; it is known to have no failover for some sets of three nodes.
- **The gateway's target, a wait of at most the gap plus 50 ms, is missed** in `primary-pause` too: by 9 and 98 ms in runs 1 and 3. The direct gap was not measured here, so this uses the gateway's own.
- With 19% steal or more the host has little capacity beyond the load, or less than it: see the closed loop of run 2. The gaps then still hold, but the backlog drains slowly.
- `path-20` shows no difference between the releases. The p99 of 27 to 429 ms that 0.3.0 had on an Intel machine did not appear on this one.

## 100,000 TLS connections

The same commit on a second machine of the same kind, without 0.3.0. Eight gateways of two threads, each with its own generator and 12,500 connections, shared it with the cluster.
Latencies are the worst of any gateway, and the steal is that of a 2 s sample. No run had an error, a wrong answer or a repeated handshake.

```sh
OPTIONS=(--seconds 6 --warmup-seconds 4 --up-options="--tls --set gateway.thread_count=2" --bench-options="--accounts 1000 --threads 2 --sample-size 100")
benchmarks/gateway_load.py "${OPTIONS[@]}" --rate 150000
benchmarks/gateway_load.py "${OPTIONS[@]}" --rate 75000
benchmarks/gateway_load.py "${OPTIONS[@]}" --rate 100000 --fault "cluster power-loss --silent main1 --dir {dir}"
```

| Offered | Target | Confirmed/s | p50, ms | p99, ms | Longest wait, ms | Gap, ms | Resends | Cores: primary, gateways, generators | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| 150,000/s | p99 15 ms | **127,735** | 1,169 | **1,375** | 1,409 | 82 | 0 | 2.9, 8.0, 8.7 | 0.7 |
| | | **126,288** | 1,637 | **1,883** | 1,951 | 85 | 330 | 2.8, 7.9, 8.7 | 1.6 |
| | | **78,349** | 5,444 | **5,898** | 5,935 | 164 | 0 | 1.9, 6.9, 8.3 | 13.4 |
| 75,000/s | | 74,878 | 10.9 | 53 | 61 | 19 | 0 | 3.9, 6.6, 6.7 | 3.7 |
| | | 74,901 | 9.7 | 55 | 85 | 29 | 0 | 4.2, 6.9, 6.9 | 0.3 |
| | | 74,842 | 88 | 206 | 236 | 47 | 0 | 3.3, 5.7, 5.8 | 21.8 |
| 100,000/s, and a silent primary | No error or handshake | 99,785 | 26 | 508 | 525 | 387 | 38,468 | 4.6, 7.1, 7.3 | 0.3 |
| | | 99,747 | 25 | 526 | 550 | 412 | 43,485 | 4.3, 7.2, 7.3 | 0.3 |
| | | 99,626 | 32 | 515 | 541 | 416 | 45,990 | 4.2, 6.9, 7.4 | 0.8 |

- **The target is missed even at half the rate.** A gateway's core serves only 11,000 to 16,000 transfers/s here, and the generators use as much CPU. Over each whole run of three cases, about 22 to 24 of the 32 cores were busy.
- The resends under overload, [formerly 0.5 to 5.9 million](../decisions/gateway.md#100000-tls-connections), are gone.
- The generators started up to 3 s apart, and the fault came at about the end of the last one's warm-up. That generator's figures may omit a part of the failover.

## Reservations and history

`benchmarks/clearing.py --dir /dev/shm/c --only NAME`, on the second machine, with direct connections. `costs` had `--seconds 3`. Steal was under 1%, and no run had an error or a wrong answer.
The time allowed only two runs of `costs` and `expiries`. [The decision](../decisions/reservations-and-history.md#measurements) compares these runs with the targets.

| `costs`; a write of `reserve` is a reservation and its settlement | `transfer` | `history` | `reserve` |
|---|---|---|---|
| Closed loop, confirmed/s | 325,320; 330,657 | 244,606; 245,206 | 126,951; 110,259 |
| Cores of all nodes | 14.63; 14.84 | 14.50; 14.43 | 7.98; 7.31 |
| Closed loop without payloads, confirmed/s | 585,763; 504,262 | 370,200; 366,691 | 205,964; 170,629 |
| Cores of all nodes | 7.24; 5.82 | 9.51; 10.14 | 7.09; 6.07 |
| Longest gap, ms | 4; 6 | 64; 102 | 7; 12 |
| 20,000/s: p50 in ms | 4.67; 4.70 | 4.63; 4.70 | 9.38; 9.81 |
| p99 in ms | 6.85; 6.21 | 6.23; 5.82 | 12.44; 12.77 |
| Cores of all nodes | 3.09; 3.29 | 3.30; 3.48 | 3.78; 3.81 |

The plain peak is higher than on the first machine, but 0.3.0 did not run on this one.

| At 20,000/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `late`: settled, all of them read back | 195,769 | 195,242 | 195,829 |
| Settled after the deadline; declined as expired | 0; 4,231 | 0; 4,758 | 0; 4,171 |
| Gap in ms | 352 | 361 | 353 |
| `pages`, old entries: p50, maximum in ms | 2.3, 11.7 | 2.5, 13.6 | 2.3, 8.1 |
| Recent entries, with the read barrier | 7.2, 16.0 | 7.2, 16.0 | 7.1, 14.8 |
| The transfers' p99 in ms | 5.78 | 6.28 | 6.13 |
| `expiries`: seconds for a million | 24.8 | 26.4 | |
| The transfers' worst second before: p50, p99, maximum in ms | 4.66, 5.80, 9.28 | 4.75, 8.99, 13.60 | |
| Their worst second meanwhile | 5.78, 10.44, 14.85 | 5.04, 8.83, 11.64 | |

## Not run

- The other rows of `failure_gaps.py`, and 0.4.0 on direct connections. [The first pass](failure-gaps-first-pass.md) has one run of each on an earlier commit.
- Any Intel machine, a real disk, and [separate machines](separate-machines-0.4.0.md), which have their own entry.
- These throughput targets: twice the peak offered; 150,000/s with TLS on 10,000 direct connections and 20 or 100 million accounts; a primary with 16 cores of its own; 500 million accounts.
- Batches, `MULTI`, reads, scans, `LOG.READ`, catch-up, `verify`, backup and restore against 0.3.0.
- The gateway's added latency and its rate for each core without TLS; [the earlier runs](../decisions/gateway.md) stand.
- A plain transfer with and without the ledger's new commands, for their limit of 2%.

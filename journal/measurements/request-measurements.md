# The request path's figures at 46888a5

Fresh, otherwise idle virtual machines with 32 AMD EPYC cores. The cases are those of `benchmarks/run-suite`, with the durations of
[performance.md](../../docs/performance.md). Before the cases with 1,000 accounts, except the last three runs of the first table, 80 GiB of tmpfs were
allocated and freed, so that the host had mapped that memory. No run had a wrong answer.

## Against earlier versions

Alternating, each with its own generator and a session for each process. A script error lost the first three runs of 3b8567e.

| Case | 3b8567e | 46888a5 |
|---|---|---|
| 40,000/s: p50, ms | 4.71, 4.69, 4.80, 4.77 | 4.75, 4.73, 4.72, 4.65, 4.78, 4.82, 4.84 |
| p99, ms | 5.39, 5.38, 5.68, 5.47 | 6.13, 6.09, 6.08, 5.61, 7.21, 5.92, 6.22 |
| Cores | 4.46, 4.43, 4.62, 4.62 | 3.20, 3.08, 3.26, 3.03, 3.16, 3.11, 3.15 |
| Pipelined peak, thousands/s | 248, 278, 223, 257 | 290, 325, 322, 336, 310, 322, 298 |
| Its cores | 9.0, 10.8, 9.4, 10.8 | 13.6, 13.9, 13.9, 14.4, 13.7, 13.1, 12.5 |
| Gap after `dr1` is killed, ms | 5, 6, 8 | 6, 5, 6, 6, 6, 6, 5 |

**Two figures are worse than 3b8567e:** p99 at 40,000/s by 12%, and the peak for each core, 23,500 against 24,900/s. The cause of the first is not
established. One I/O thread now does the work of two at 80% of a core, and a standby flushes and replays on its core thread, so a short pause reaches more
requests. Before 2fd268c, forcing two copies on one flow gave 5.9 and 5.5 ms against 6.8 and 6.1.

| 40,000/s for 20 s, six nodes on one disk | Confirmed/s | p50, ms | p99, ms |
|---|---|---|---|
| `baseline` (47fb1e6) | 40,000, 36,900, 35,500 | 6.4, 6.4, 6.9 | 27, 2,884, 2,978 |
| 46888a5 | 40,100, 39,900, 39,900 | 5.6, 5.4, 5.6 | 7.6, 7.2, 7.4 |

## 1,000 accounts

| Case | Runs |
|---|---|
| 120,000/s: p99, ms | 6.6, 8.0, 9.3 |
| 250,000/s: p99, ms; thousands/s | 838, 19, 415; 210, 249, 249. The core thread was 87 to 99% busy in earlier runs of this load |
| Unpipelined peak, thousands/s | 240, 247, 253 |
| Overload for 60 s; its worst second | 204, 220, 223; 124, 140, 162. Each run had 17.6 million timeouts |
| Failover: gap in ms; recovery in s | 300, 248, 250; 0.24, 2.08, 0.26 |
| With TLS | 256, 212, 243; 0.70, 0.73, 0.69 |
| The backlog of a 10 s stall, s | 2.3, 2.0, 2.6 |
| Controls of the disturbances: p99, ms | 6.6, 5.8, 6.2, 5.8, 6.3, 6.6; with TLS 8.1, 6.9, 7.0 |
| `unread-get`; `unread-log` | 6.6, 6.0, 6.1; 6.8, 6.2, 6.5 |
| `large-mget`; `large-del` | 5.7, 6.6, 5.8; 6.7, 5.9, 5.8 |
| `large-batch`; `large-mset-del` | 9.1, 9.2, 9.0; 24, 25, 16 |
| `pipeline`; `connect` | 7.6, 7.8, 8.2; 8.2, 6.1, 13.5 (8% steal) |

## 100 million accounts

```sh
common=(--up=--shared-session --keep --set storage.payload_retention=2s)
load='--bench=--poisson --connections 10000 --max-in-flight 1 --drain-seconds 3'
# The store/ of main2, main3, main4 and dr2 is a symbolic link to the disk.
six=("${common[@]}" --dir /dev/shm/c --sites main=4,dr=2 --rule 'ANY 2 OF standbys AND ANY 1 OF remote')
two=("${common[@]}" --dir /var/tmp/a --standby-dir /dev/shm --sites main=1,dr=1)
benchmarks/size.py "${six[@]}" accounts --loads        # Creates the accounts in 124 s; likewise for two
benchmarks/size.py "${six[@]}" --seconds 60 "$load --read-rate 50000 --read-kind linearizable" \
  accounts --skip-account-creation --loads {uniform,zipf}:120000 {uniform,zipf}:120000 {uniform,zipf}:120000
benchmarks/size.py "${six[@]}" "$load" accounts --skip-account-creation --loads uniform:40000:{failover,restart,failover,restart}
taskset -c 8-31 benchmarks/size.py "${two[@]}" --set storage.memory_bytes=21162MiB --seconds 8 "$load" \
  accounts --skip-account-creation --primary-cpus 0-7 --loads {uniform,zipf,uniform}:40000
benchmarks/size.py "${two[@]}" --set storage.memory_bytes=1GiB --direct-reads --seconds 5 \
  '--bench=--poisson --connections 4000 --max-in-flight 1 --drain-seconds 0.5 --sample-size 64' \
  accounts --skip-account-creation --loads uniform:150000 uniform:150000 uniform:150000
```

| 120,000/s, in this order | Confirmed/s | p50, p99 in ms | Cores: primary, a standby | Steal | The primary's store, GiB |
|---|---|---|---|---|---|
| Uniform | 118,800 | 856, 4,968 | 7.7, 1.9 | 0.5% | 10.4 |
| Zipf | 120,300 | 9.9, 149 | 6.7, 2.0 | 1.1% | 7.1 |
| Uniform | 120,000 | 8.8, 61 | 7.2, 1.9 | 0.4% | 8.5 |
| Zipf | 119,900 | 9.9, 146 | 7.0, 2.1 | 1.8% | 10.5 |
| Uniform | 118,300 | 557, 1,513 | 7.1, 2.3 | 6.5% | 13.5 |
| Zipf | 120,100 | 27, 195 | 7.3, 1.5 | 6.7% | 18.0 |

The target of 10 ms is missed by far, and the one [earlier](../decisions/account-table.md#after-the-changes-to-the-merges) uniform run, with two stores on the disk, had 24 ms.
So a regression is not excluded. The host measured 24 busy cores on average. With 1,000 accounts this load already keeps the primary's core thread
90 to 99% busy, and has a p99 of [8 to 11 ms](../decisions/scheduling-groups.md) on a quiet host.

**The first run stalled,** probably through a [write stop](../decisions/merge-write-stop.md). Its first 19 seconds after the warm-up's start had a p99 of 9 to 12 ms, but for the first. Then a backlog grew, and from second 46 nothing was
confirmed for 3 s. The store's size suggests that the first full merge of the accounts ran then, on all six nodes and four times on one disk. The nodes' logs were not kept.
A [later study](../decisions/merge-write-stop.md) reproduced such a stall and removed its cause.

| Case | Runs |
|---|---|
| Failover: gap in ms; p99 of the following seconds | 246, 285; 6 to 11, 6 to 9 |
| Restart: serves after, table loaded after, in s | 0.44, 14.3; 0.54, 45.7 |
| Its p99 in seconds 31 to 35, ms | 9 to 14; 20 to 73 |
| 8 cores: p99 in ms | 5.57, 5.41, 5.87 |
| Cold: confirmed/s; fio's reads/s | 40,600 (4% steal), 47,000, 49,200; 135,600, 130,400, 129,600 |

After the second restart, `main1` was still 1 GB behind in replay, so the switchover back to it was refused and the third pair did not run.
In the cold case the prefetch workers use 10.4 cores, about 110 us for each read, and a merge shares the disk.

## 500 million ids

```sh
benchmarks/size.py "${two[@]}" --dir /var/tmp/c ids --repeats 0
benchmarks/size.py "${two[@]}" --dir /var/tmp/c --seconds 10 \
  '--bench=--poisson --connections 1000 --max-in-flight 1 --drain-seconds 3' ids --transfers 0
```

The fill took 864 s, which is 579,000/s, and about 600,000/s once another cluster had finished creating accounts beside it. So the
[440,000/s](../decisions/merge-pacing.md#stored-ids) did not repeat. p99 was 6.66, 5.58 and 6.48 ms on the empty store, and 6.35, 6.06 and 6.46 on the full one.

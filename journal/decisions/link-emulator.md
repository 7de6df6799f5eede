# Link emulator: adding no delay of its own

The emulator is on the path of every commit, and the latency budget above the link is about 1 ms. The goals
were under 0.1 ms added at p99 at 160 MB/s, 1 GB/s of capacity, and no busy core when idle.

**The delay goal was missed, and the capacity goal is unconfirmed.** On the idle machine the emulator adds 0.155 to
0.164 ms at p99 at 160 MB/s, of which loopback itself takes 0.06; docs/local-cluster.md has later runs. All figures below
come from the same 32-core virtual machine with a load average of 4 to 60 and up to 39% CPU steal. There, loopback alone
(`link_benchmark --direct`) had a p99 between 0.08 and 19 ms.

## Design

- **The delay starts at the kernel's receive timestamp** (`SO_TIMESTAMPNS`), so waking up and reading happen
  inside the configured delay. Only the timer and the send can add to it. Not measured by itself.
- **It polls only under load**: above 10 MB/s, and only with 16 or more cores. With an idle cluster's
  heartbeats it used 0.26 s of CPU in 5 s. In the quietest run (load 4, still copying, 160 MB/s), polling added
  0.087 ms at p50 for 0.96 cores, and sleeping 0.129 ms for 0.65 cores. Loopback alone took 0.016 ms.
- **A bandwidth cap paces the reads**, behind a [bounded queue](#queues-flows-and-egress). Pacing the writes would put megabytes of one bulk
  connection in front of every heartbeat on that link.
- **A cut stops the reads**, so that senders feel backpressure through their socket buffers.

## Copying or splicing

The first version (commit 36d0a38) copied every byte in and out, and saturated below 1 GB/s. In a profile the
two kernel copies were its largest entries. Now a chunk of 8 KiB or more moves through a pipe by reference,
after a `MSG_PEEK | MSG_TRUNC` for its length and timestamp. Small chunks are still copied, because pipes
are limited for each user. Alternating runs:

| Run | Copying | Splicing |
|---|---|---|
| Saturated MB/s, load 20 | 759, 659 | 976, 903 |
| Saturated MB/s, load 50 | 494, 486, 580 | 528, 605, 741 |
| Added p50 at 160 MB/s in ms, load 20 | 0.078, 0.086 | 0.084, 0.387 |
| Added p99 at 160 MB/s in ms, load 20 | 2.2, 9.0 | 2.7, 17.9 |

Splicing had more capacity in every pair. Its effect on delay is lost in the noise, and may be negative. I
expected a factor of 3 or more; the profile now shows TCP's transmit and softirq work, which loopback runs on
the emulator's thread. If one thread is not enough on a quiet machine, the next step is a thread for each
group of routes, with the bandwidth cap shared between them.

## Changes without a measured gain

- The host's default congestion control was BBR, which paces on loopback too, so the emulator's sockets select
  Reno. Two pairs of runs showed no difference above the noise.
- The link process asks for nice -10, which takes effect only with `CAP_SYS_NICE`. It cannot help against steal.

## Queues, flows and egress

Adaptive replication reacts to queueing delay and to backpressure, and the emulator showed neither. A cap had no
queue, and the backlog sat in the emulator's receive buffer, which Linux autotunes up to 32 MiB here. The sender took all of it for delivered.

- **Each cap is a first-in, first-out queue in virtual time**: one atomic "busy until", so that threads can share it. A
  flow's next read waits until its last chunk is within `--queue-ms` of leaving.
- **A chunk enters all queues of its path at once**, and leaves with the slowest. In series, a chunk that waits 100 ms
  for a slow path would reserve the shared egress 100 ms ahead, and block every other flow until then.
- **Chunks last 0.25 ms** at the lowest cap, down from 1 ms, because a chunk is delivered whole.
- **The receive buffer is fixed at 128 KiB** from the handshake on. Shrinking it when a cap is set was not built, because
  the kernel drops data that it has already advertised room for.
- **A thread for each busy pair.** One thread saturates near 1 GB/s, and five copies at 120,000/s are 1.2 GB/s.

Single runs on the otherwise idle 32-core machine, data on tmpfs, nodes of `09c235a`, `cluster up --intra-site-links`:

| Case | Result | Expected |
|---|---|---|
| `link_benchmark --seconds 3 --connections 1 --megabytes-per-second 82 --bandwidth-mbit 750` | Adds p50 0.04, p99 0.41, p99.9 1.25 ms | 0 |
| The same for 1.5 s | Adds p50 0.04, p99 1.24 ms | 0 |
| The same cap, offered 160 MB/s | 94 MB/s | 93.75 |
| `bench --seconds 2`, no cap | p50 4.42, p99 5.20 ms | |
| `bench --seconds 1.5 --rate 120000`, no cap: 1.2 GB/s | p50 4.64, p99 5.63 ms | |
| The same rate with `link main1 all --egress-mbit 5000` | 63,500/s | 61,000 with five even copies; commits need only two |

The median is accurate. The p99 varies between runs, and I did not find out why.

## The runs behind the manual's table

`benchmarks/run-suite emulator` at 4f5de67, on a busy host.

| Path | MB/s | Added p50, ms | Added p99, ms |
|---|---|---|---|
| Loopback alone | 160 | 0.021, 0.013, 0.020 | 0.031, 0.027, 0.046 |
| Emulator | 160 | 0.090, 0.078, 0.084 | 0.211, 0.212, 0.159 |
| Emulator | 480 | 0.057, 0.084, 0.091 | 0.164, 0.241, 0.288 |

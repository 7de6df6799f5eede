# The I/O threads at 150,000 transfers/s

**Decision.** An added thread takes only the other threads' excess sessions, and the count falls only [with a wide margin](#decreases), because every move delays requests. With [burst credit](write-admission.md#stalls),
the p99 at 150,000/s on 64 connections fell to 9 to 10 ms. TLS on 10,000 connections [still misses the target](tls-records.md). No change to the pipelined cost was kept.

All runs: six nodes on tmpfs on idle 32-core AMD EPYC machines, Poisson arrivals, 1,000 accounts, 2 to 5 s after 1 s of warm-up, alternately, no link-time optimization, no wrong answer.
The first run on each machine suffers from the host's page faults.

## Moves

A session's thread was its number modulo the thread count, and a move waits for the session's writes in flight, [about one commit](../measurements/tail-latency-at-150000.md).

Invariants: each session is counted for exactly one thread of its group. A decrease of the thread count delays no request. An increase moves about one thread's share.

| Option | Outcome |
|---|---|
| A fixed thread count | Not chosen: two threads already cost a third more CPU than one at 40,000/s |
| A consistent mapping from session numbers | Written, and dropped before any run: it left 4 connections on 3 of 12 threads, and 64 unevenly (3 to 7 each) |
| Moving a session with its writes in flight | Not built: requests return to the thread that sent them, whose prefetcher also accounts for their memory |
| **A count of sessions for each thread, and lazy decreases** | Chosen; [decreases are no longer lazy](#decreases). A busy pipeline is never idle, so a wrong decrease and the increase after it move nothing |

| Variant | p50, ms | p99, ms | Write threads, cores |
|---|---|---|---|
| Before | 1,510, 6.7, 6.6 | 1,954, 30, 65 | 0.8, 3.0, 2.9 |
| Burst credit alone | 6.6, 5.8, 6.3 | 33, 38, 16 | 3.0, 3.3, 3.0 |
| **Both** | 5.9, 5.7, 5.6 | **9.6, 9.8, 9.0** | 3.6, 3.7, 4.0 |

The price is 0.7 cores, because busy connections stay on the most threads that the load has needed.

**The result is not yet stable.** Later builds on other hosts gave 47, 17, 8.6, 8.3, 8.6 and 8.8 ms in the order of the runs; the first two had gaps of 35 and 20 ms. On a host with up to 8% steal,
directly after a closed loop on the same cluster, they gave 340, 307, 422, 11, 9.3 and 24 ms. The 422 ms had only 0.7% steal and a gap of 53 ms, and is unexplained.

## Decreases

Lazy decreases cost 1.5 cores at 40,000/s. A new primary starts with six write threads for the failover's backlog, a connection with three writes in flight is never idle, and so all six stayed in use for good.
The count itself fell to 1 even at 150,000/s, because threads that keep their sessions stay lightly loaded. Moving the sessions at that count would have overloaded one thread.

So sessions move at each decrease again, and a decrease needs a margin: the mean delay of the last 200 ms, times n/(n-1) for n threads, must be below 50 µs. An increase needs 200 µs, as before.
My first rule had the square of that ratio and 80 µs. It overestimated the step from two threads to one at 40,000/s, where the delay rises only from 18 to 26 µs, so a slower host would have kept two.

One build with a switch, on two machines, for 3 s after 2 s of warm-up. The first figure in each cell used the first rule. At 40,000/s the runs include the last decreases.

| | Lazy | With the margin | 0.3.0 |
|---|---|---|---|
| 40,000/s: cores of all nodes | 4.85 | 3.52; 3.72 | 3.34 |
| p99, ms | 5.21 | 5.05; 5.57 | 5.48 |
| 150,000/s: cores of all nodes | 8.16; 8.88; 8.56 | 6.96; 7.74; 7.90 | |
| p99, ms | 8.77; 8.46; 7.28 | 8.91; 7.99; 9.06 | |

At 150,000/s the count settles at 3 or 4. That saves a core, and may cost 0.5 ms of p99, which three runs cannot separate from noise.

**The target at 40,000/s, a p99 of 5.0 ms on fewer cores than 0.3.0, is still missed.** The median is 4.55 to 4.60 ms, of which the round trip is 4. Single runs of other settings on the second machine:

| Setting | Cores | p99, ms |
|---|---|---|
| `frame_interval` of 50 µs | 3.60 | 5.13 |
| `frame_interval` of 100 µs | 3.39 | 5.50 |
| One flow for each path, so no congestion detection | 3.86 | 5.66 |

None was adopted. The p99 varies more between equal runs than between these, and an interval delays each frame to save CPU that is idle anyway.

## Does the larger thread limit cost peak throughput?

No. With the limit of 86f15fb5 the closed loop confirmed 282,000, 300,000 and 304,000/s, and with `io_thread_count = 6` 266,000, 307,000 and 310,000/s.
A new primary's gradual window was not switched off for a run. It is fully open after 23 intervals with writes, about a quarter of a second, and so before any measurement starts.

## Trials that were not kept

| Trial | Result |
|---|---|
| Multi-buffer SHA-256 of `libipsec-mb` 1.3, 1,850 bytes, Zen 4, busy machine | OpenSSL 1,190 to 1,250 ns. Two SHA-NI lanes 910 to 990, and 16 AVX-512 lanes 830; a lone payload 1,340 or 11,100. That saves under 1% of the cluster's CPU, for an x86-only dependency |
| Cache hints for returned requests, which are a tenth of the pipelined profile | 9.0, 8.1 and 9.3 µs for each transfer, against 7.0, 7.7 and 8.7 without. The generators differed too |
| Passes at least 150 µs apart, to save wake-ups | TLS on 10,000 connections, with the removed record layer: p99 54, 13 and 9.3 ms against 41, 24 and 11, with the same CPU. The peak, with those hints, was 279,000, 355,000 and 359,000/s against 142,000, 281,000 and 325,000. The host improved throughout and these runs came second, so this is undecided, and worth repeating |
| The same with `MALLOC_CONF=thp:always` | 29, 11 and 11 ms, the same CPU, and 380 MiB more memory |

The pipelined cost remains 6.7 to 7.6 µs on a warm host. SHA-256 is a fifth of it, the kernel a fifth, and the payload's copy a tenth.

In the first second of a load on 10,000 new connections, the p99 is 45 to 100 ms. Each connection then moves from a read thread to a write thread; whether that is the cause was not traced.

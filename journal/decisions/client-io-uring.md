# io_uring for the client sockets

**Decision:** the client sockets stay on epoll. Commit 8440396 has the io_uring version, under `SITELOG_CLIENT_URING=1`; the next commit removes it.

## The roofline

An unpipelined transfer needs one receive and one send. With 10,000 connections and 120,000/s offered, `perf stat` on the old build's
primary counted 102,700 `recvfrom`, 95,500 `sendto` and 5,300 `epoll_wait` in a second. Its two saturated I/O threads spent:

| Work | Share |
|---|---|
| `sendto` | 61% |
| Of which the wake-up of the client's thread (`sock_def_readable`) | 32% |
| Parsing, prefetching and writing replies | 18% |
| `epoll_wait` | 5% |
| `do_syscall_64` itself | Under 1% |

That is about 20 µs a transfer, or 52,000 cycles. Loopback charges the receiver's TCP work and its wake-up to the sender, and on this virtual
machine a wake-up of an idle core exits to the host. io_uring removes neither, so the expected gain was about 6%.

## The variant

Multishot receives into a ring of provided buffers, with `DEFER_TASKRUN`; all sends of a pass in one submission. TLS sockets and blocked
sends stayed on epoll, which the ring polled. A session had to cancel its receive before it moved to another thread.

## Result

Six nodes on tmpfs, 32 cores, one binary, alternately, 2 s a run after a warm-up. The third io_uring run of the first two cases was cut off.

| Case | Measure | epoll | io_uring |
|---|---|---|---|
| 120,000/s, 10,000 connections | System calls for each transfer (one sample) | 2.4 | 0.5 |
| | Cores of the write threads | 2.95, 2.81, 3.00 | 2.84, 2.84 |
| | p50, ms | 4.92, 4.80, 5.18 | 4.94, 5.02 |
| | p99, ms | 6.8, 6.6, 18.1 | 7.2, 7.3 |
| 40,000/s, 64 connections | System calls for each transfer (one sample) | 2.8 | 1.2 |
| | p99, ms | 5.03, 5.06, 5.59 | 5.07, 6.65 |
| 40,000/s, 2,000 connections, every process on 4 cores | Cores of the write threads | 0.87, 0.85, 0.79 | 0.69, 0.65, 0.60 |
| | p50, ms | 90, 113, 46 | 81, 34, 12 |
| | p99, ms | 156, 182, 138 | 239, 134, 83 |

A fifth of the system calls gave no measurable gain while cores were free. With the cores oversubscribed io_uring won: a fifth less CPU in
those threads, which is 5% of that machine, and a lower median. Both versions were then far from any latency target.

That gain does not pay for a second socket path. epoll must remain anyway, because many containers forbid io_uring, and TLS, which a real
deployment uses, would need its own buffering.

# Peer transport

## Problem

The protocol needs three things from the network: heartbeats that a 20 GB catch-up cannot delay, a log stream
whose losses are always visible, and a crash signal within a round trip on both sides of each pair.

## Who dials

- **Each side dials its own send-only connections.** Rejected on paper. A loss in one direction has to tear
  down both, and one side's teardown can then hit the other's fresh redial, again and again.
- **One session, dialed by the smaller name.** No tie to break, but the larger name never sees a refusal.
- **Chosen: that, plus probes** from the larger name while it has no session.

The acceptor counts as connected only after a third handshake frame. Without it, a one-way cut through a TCP
proxy delivers the hello and loses the reply, and stale attempts in a paused process's backlog would replace a
good session.

Two things look like a crash and are not. A rejection is therefore an explicit reply after which the dialer
closes first. And a close is not a refusal if the attempt is older than 2 s, because then the dialer was paused
and the acceptor timed it out. Timeouts count 100 ms ticks, so a process's own pause is one tick.

Observed on the local cluster at a load average above 100, across the emulated 4 ms link: 5 ms from the end of
the session to "refused" after SIGKILL. After a 45 s silent cut, all eight sessions between the
sites were back within 60 ms of the heal (one run; the bound by design is about 0.8 s). The timeouts were later
[changed for hosts without free CPU](dial-timeouts.md).

## Cost

`transport_benchmark`, three runs, on 32 shared cores at a load average of about 130, so the figures are noisy
and only large differences count. CPU time is the sum of sender and receiver for one incompressible bulk and
its acknowledgement.

| Variant | 4 KiB, CPU | 1 MiB, CPU |
|---|---|---|
| Plain | 20.2 to 21.5 us | 849 to 870 us |
| TLS | 29.9 to 37.3 us | 2,395 to 2,616 us |
| Four connections | 22.8 to 25.9 us | 830 to 967 us |
| Compression on, skipping | 19.9 to 22.7 us | 677 to 1,124 us |

One RPC connection with 4 MiB responses moved 867 to 945 MiB/s, and 278 to 387 MiB/s with TLS.

- **TLS runs directly on the socket.** `asio::ssl::stream` copies through a BIO pair, keeps its buffers for
  every connection, and has no non-blocking write to call from a send.
- **RPC connections move to their own thread** after the handshake. At 2.4 ms of CPU per MiB under TLS, about
  half of it on the sender, a 400 MB/s checkpoint copy would take about half of the commit path's thread.
- **Wrong guess: `TCP_CORK` around large TLS writes.** OpenSSL makes one system call for each 16 KiB record,
  and I expected the small segments to be the cost. Alternating runs for 1 MiB: 2,468, 2,610 and 2,158 us
  without the cork, and 2,509, 2,440 and 2,181 us with it. No gain, so it was not kept.
- **No buffer pool.** Receive buffers are 2 MiB allocations that slices share, and jemalloc recycles them.
- **Compression backs off** exponentially, to one attempt in 128, when it does not save an eighth. That makes
  it free on random payloads within the noise. It compresses each bulk alone, so it gains less on single live
  frames than on a catch-up.
- **Striping** sends whole bulks to the less backlogged of two connections, which costs two `ioctl` calls.
  Delivery is in order, so it can raise throughput under loss but cannot hide a retransmission's delay.

The defaults for the link between sites come from [link-packet-loss.md](link-packet-loss.md) and
[link-bandwidth.md](link-bandwidth.md).

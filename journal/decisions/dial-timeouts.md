# Dial timeouts on a host without free CPU

## Problem

With a TLS cluster on two busy cores, nodes logged "the handshake timed out" and did not connect. A session needs 17 handshakes, which queue with
those of every other peer on two threads. An attempt ended after 700 ms without a completed step, and the next one repeated all the work.

## Options

The local cluster with `--tls` was pinned to two cores. The link between the sites was cut for 3 s (8 s in the first column), and busy loops, each in its
own scheduling group, started on those cores at the heal. Each figure is one run, without client load: the seconds until all eight sessions between the
sites' nodes had opened, or how many had after 40 s. The runs of a column were concurrent, on different cores of one machine.

| Variant | No busy loop; range of six runs | 8 loops | 24 loops | 48 loops |
|---|---|---|---|---|
| Before: 700 ms for each step, and the acceptor waits 3 s | 1.2 to 1.5 | 6.6, 7.6, 8.8 | 18, 21, 22 | 0, 0 and 1 of 8 |
| 3 s for each step after the first hello reply | 1.1 to 1.4 | 5.1, 6.1, 6.7 | 22; 1 and 4 of 8 | 0, 0 and 0 of 8 |
| Each timeout doubles the next attempt's, up to 2.8 s | | | | 0, 0 and 1 of 8 |
| **That, and the acceptor waits 10 s** | 1.0 to 1.4 | 4.9, 5.0, 5.0 | 10, 11, 14 | 23, 25, 33 |

The first guess, in the second row, was worse than no change at 24 loops. It left two limits in place. The first connection's handshake waits in the same
queue as the others, and still had 700 ms. And the acceptor closed that connection after 3 s, while it waited for the other 16. The third row shows that the
second limit is enough for the livelock. The 10 s were not measured without the doubling. In the last two rows, a hello reply also counts as a completed step.

`DialTimeoutTest` delivers the ticks itself. Both tests of slow handshakes failed before, and that of the first handshake also fails with the first guess.
No test fails if the acceptor's timeout
returns to 3 s, because the acceptor's ticks come from a real timer.

## Cost

- **Failover** uses sessions that are already open. With the primary cut off and no load, its successor served after 5.00, 5.06 and 5.07 s before, and
  after 5.04, 5.05 and 5.05 s now.

The rest follows from the code, and was not measured:

- **A cut that drops packets** fails the TCP connect, which keeps its 700 ms and resets the doubling. Reconnection still starts within about 0.8 s.
- **A proxy** that accepts connections during a cut, and never forwards them, delays it by up to 2.9 s. The link emulator forwards them at the heal.
- **A crash** is reported as promptly as before, since the first attempt after a session has the short timeout. A close in an attempt older than 2 s is
  still no refusal, so a peer that dies after a long pause can be reported one tick later.
- **An unauthenticated connection** may stay for 10 s. Their number is bounded as before.

A host that needs more than 2.8 s for one step, or 10 s for a session, still cannot connect. Keeping the finished connections across attempts would remove that
limit. It was not built, because a session ends after 1.5 s of silence anyway.

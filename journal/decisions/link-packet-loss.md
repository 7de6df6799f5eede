# Packet loss between the sites

Target: 40,000 transfers/s at 0.1% loss with p99 at most 15 ms, and still sustained at 1%.

## Finding an instrument

1. **The local cluster's emulator** is a TCP proxy, so the kernel's loss recovery never runs.
2. **Separate virtual machines** joined by a tunnel, with 0.1% loss. The tunnel's MTU is 60,000 bytes, so a stream has
   up to 40 times fewer packets to lose than on Ethernet, and the tunnel cannot carry the peak. At 10,000/s, three
   alternating runs each, p99 in ms: BBR 21.5, 14.7, 16.9; CUBIC 17.7, 16.9, 23.7; four connections 19.1, 19.5, 17.0;
   relay 18.8, 19.4, 16.8. No difference. Concluding from this that the algorithm does not matter would have been wrong.
3. **Two network namespaces** joined by `packet_link`, at an MTU of 1,500 (`benchmarks/packet_loss.py`). Four nodes, the
   load generator and the link on 8 cores have a p99 of 36 ms or more without any loss, which hides small effects.
4. **The same link with only the transport** (`workload=stream`): 81 MB/s to each of two receivers, timed to the first
   acknowledgement. It omits the flush, the executor and the client.

All machines were 8-core AMD EPYC guests with Linux 7.3 on busy shared hosts. Runs last 20 s. Variants alternate on one
machine; the same variant differs by a factor of 10 or more between machines, so compare only within a row.

## Congestion control

| Variant at 0.1% loss, whole cluster, one run each, on different machines | Transfers/s |
|---|---|
| BBR | 39,987 |
| CUBIC | 3,398 |
| CUBIC, 8 connections | 28,130 |
| CUBIC, 16 connections | 25,804 |

The Mathis bound for a loss-based algorithm is 1,448 B x 1.22 / (4 ms x sqrt(0.001)) = 14 MB/s, or 7,000 transfers/s.
With only the transport, 8 CUBIC connections reached 39,330, 36,769 and 27,576/s, with a growing backlog. The default
was the kernel's, which is CUBIC on Debian. It is now BBR where permitted, with a warning otherwise. Refusing to start
would break `sitelog demo` on a stock machine.

## BBR's 200 ms pauses

BBR sustained the rate and still had a p99 near 200 ms. The p99 of each second showed why (1% loss):

```
before  12 11 12 12 12 13 11 12 212 18 11 12 13 13 16 17 10 12 200 39
after   13 15 14 11 11 11 13 12  12 12 11 11 12 14 12 12 12 12 12 11
```

Every 10 s, BBR's ProbeRTT phase limits the window to four packets for 200 ms. That is 2% of the time, so it sets p99.
The second remote standby does not hide it, because both connections were opened together. Runs of 8 s, and the large
packets of loopback and of the tunnel, hide it too.

| Option | Outcome |
|---|---|
| Stripe over four connections | 175 ms at 0.1%, 200 ms at 1%: they pause together |
| Open connections at different times | Not built. It fails with one remote standby, or a relay |
| **Reinitialize BBR every 5 s** while the socket has no backlog | Kept |

The pause exists to drain the sender's own queue, and a sender without a backlog has none. Switching the socket to Reno
and back renews the timer and keeps the window. BBR restarts in its startup phase, so a later burst is paced less, until it
has measured the bandwidth again. A saturated connection, such as a catch-up, is left alone and still pauses.

| p99 in ms, transport only | Before | After |
|---|---|---|
| 0.1%, machine 1 | 136, 111, 42 | 8.1, 12.5, 14.8; later 11.1, 11.2, 23.5 |
| 0.1%, machine 2 | 51, 21, 73 | 12.6, 8.4, 18.8 |
| 1%, machine 2 | 182, 229, 195, 218 | 12.5, 30, 14.6, 54 |
| 1%, machine 3 | 215, 183, 209 | 50, 44, 69 |
| 1%, machine 4, up to 10% of CPU time stolen | 163, 966, 206 | 65, 382, 39 |
| No loss, machine 5 | 26, 26, 22; 551 | 27, 20, 23; 28 |
| 0.1%, machine 6, one run | 75 | 68 |
| 0.1%, machines 6 and 7, with idle-priority spinners | 77, 509, 235; 263, 246, 1,017 | 32, 155, 196; 192, 629, 339 |
| 0.1%, machine 8, one run | 423 | 266 |
| 0.1%, whole cluster on 8 cores | 291, 215, 323 | 83, 67, 52 |

The spinners were meant to keep the virtual CPUs awake for the emulator. They made everything worse. On the tunnel between
separate machines the change made no difference that the noise would show: closed loop, 28,434, 27,797 and 27,069/s before,
and 20,636, 30,333 and 27,907/s after.

## Retransmission timeout

I expected lost retransmissions and lost acknowledgements on the one message connection to cause 200 ms timeouts. At
40,000/s they do not: there were none or one in a run, because the next packet exposes a loss within a round trip, and a
lower minimum changed nothing (p99 12.5 ms with it, 11.5 without; 14.8 and 16.1 with one receiver). Duplicating
acknowledgements over a second connection was therefore not built.

It matters when there is no next packet. At 10 transfers/s, 2% loss and one receiver, p99 was 110 ms in all three runs,
the time to the next transfer. With `TCP_RTO_MIN_US` at 20 ms it was 43, 49 and 44 ms. Kept; it needs Linux 6.15.

## Connection count

| p99 in ms, BBR | 1 connection | 4 connections |
|---|---|---|
| 0.1%, machine 1 | 11.1, 11.2, 23.5 | 31, 59, 133 |
| 1%, machine 4 | 65, 382, 39 | 513, 211, 108 |

Striping was meant to help under loss, and it hurts. Bulks are delivered in order, so a loss on any stripe delays all, and
each stripe has fewer later packets to expose it; that explanation is not tested separately. Eight connections at 1% fell to
33,806/s. The default stays 1, which also makes head-of-line blocking across stripes not worth fixing. Socket buffers are no
limit: the bandwidth-delay product is 320 KB, and the kernel allows 4 MB.

## The whole cluster on 32 cores

On 8 cores the whole cluster missed 15 ms even without loss, so that said nothing about loss. The first runs on 32 cores, with the
data on the disk, were poor too: p99 18.7 ms without loss, 30 ms at 0.1% and 115 ms at 1% (one run each, under 1% steal). Two things
beside the network were in those figures: the shared disk, and the emulator. Its forwarding thread was saturated by 120,000 packets/s,
because a write to a TUN device runs the receiver's whole TCP input.

`packet_link` now takes packets with segmentation offload, as a network card does, draws the loss for each 1,448-byte segment, and
splits a packet only where a segment is lost. The kernel's count of retransmissions confirms the loss rate: 2,147 of about
1.9 million segments at 0.1%, and 21,434 at 1%.

| p99 in ms at 1% loss, data in memory, 6 s, alternating | Runs |
|---|---|
| One packet at a time | 10.6, 30.7, 15.4 |
| With segmentation offload | 10.3, 10.6, 10.2 |

That is a better instrument, not a faster product. With it, p50 / p99 were 4.5 / 5.8 ms without loss, 4.6 / 7.9 ms at 0.1% and 8.2 / 11.4
ms at 1%. This is what one retransmission costs. At 0.1%, a stream loses 57 segments a second and waits a round trip for each, so it is
blocked a fifth of the time, and both streams about 5%: p99 gains one round trip and p50 nothing. At 1% both are nearly always blocked.

## Result

The rate is sustained at 0.1% and at 1%. `docs/performance-network.md` has the current figures.

# Relay, compression and TLS

Should the primary send five plain streams, or spend latency and CPU to send fewer bytes?

## Setting

Six nodes and a client on separate 8-core AMD EPYC guests, 4 ms between the sites. Their network is a user-space tunnel: 2.9 ms
round trip even inside a site, 50 to 190 MB/s for one TCP connection, and 260 to 450 MB/s for five. The peak needs 400 MB/s. So
the network is the limit, and it varies by the minute. Three alternating 8 s runs of each variant; link bytes come from
`benchmarks/packet_loss.py`.

## Throughput

| Closed loop, 4,096 in flight | Transfers/s | Primary's cores |
|---|---|---|
| Default | 51,536, 51,663, 46,114 | 1.1 to 1.2 |
| 4 connections | 62,074, 52,024, 52,303 | 1.1 to 1.2 |
| Relay | 50,735, 50,987, 51,423 | 1.0 to 1.2 |
| Relay, 4 connections | 51,266, 52,874, 50,935 | 1.1 to 1.2 |
| TLS, 4 connections | 60,503, 54,684, 48,950 | 1.6 to 1.7 |
| Compression, random payloads, 4 connections | 52,589, 60,206, 52,273 | 1.2 to 1.3 |
| Compression, XML, 4 connections | 65,417, 58,926, 62,201 | 1.6 to 1.7 |

So many runs end at 51,000 to 52,000/s because that is `guaranteed_rate`, 100 MiB/s: the likely cause is flow control for a
remote standby behind a slow path. These figures are a lower bound for the primary. A second, slower set of machines peaked
at 19,000 to 30,000/s, with 0.1% loss.

| 40,000/s | p50, ms | p99, ms |
|---|---|---|
| Default | 43, 755, 141 | 126, 883, 240 |
| 4 connections | 39, 49, 39 | 193, 118, 118 |
| Relay, 4 connections | 27, 36, 32 | 160, 104, 198 |
| Compression, XML | 41, 25, 25 | 2,075, 77, 80 |

Four connections help here, where one flow is capped near the 81 MB/s of a stream. They [hurt under loss](link-packet-loss.md).

## Relay: off

| | Direct | Relay |
|---|---|---|
| Bytes on the link in 7 s at 10,000/s | 299, 300, 301 MB | 150, 150, 150 MB |
| Streams from the primary | 5 | 4 |
| Gap when `dr1` is killed, 10,000/s | 14, 20, 23 ms | 49, 72, 66 ms |
| Gap when `dr1` is paused, one run | 25 ms | 1,059 ms |
| Transport p99 at 0.1% loss: two streams against one | 11.1, 11.2, 23.5 ms | 10.7, 11.7, 14.4 ms |
| Transport p99 at 1% loss, best machine for each | 11.5, 12.5 ms | 14.8, 15.3 ms |

The gaps without a fault were 13 to 17 ms. I expected the second stream to hide losses and win clearly on the tail. It gains a
few milliseconds at 1%, and on a busy machine the extra traffic costs more than that. The decision rests on the gap: the target for
the loss of any one standby is 20 ms, and a relay cannot meet it.

## Compression: off

| Bytes on the link in 7 s at 10,000/s | Off | On |
|---|---|---|
| Random payloads | 299, 300, 301 MB | 298, 299, 300 MB |
| XML payloads | 299, 298, 300 MB | 98, 104, 103 MB |

With XML at 40,000/s the primary used 1.55 to 1.60 cores, against 1.27 to 1.42 with random payloads and no compression. That work
is on the thread that commits, once for each remote standby, and on a network with spare bandwidth it gains nothing. The
generator's XML is synthetic; real messages may compress differently. Compressing before encrypting also lets an observer of the
link learn about payloads from sizes.

## TLS

At 10,000/s, p99 was 17.0, 17.8 and 13.3 ms without TLS, and 16.1, 17.9 and 18.6 ms with it; the medians differ by 5%, less than
the runs do. The primary used 0.85 to 0.88 cores without it and 1.02 to 1.05 with it, and 0.45 more at the closed loop's rate. The
target of under 10% of p99 *at the peak* cannot be judged on this network. With TLS at 40,000/s of 1 KB, the primary's core thread
was at 100%, which batching absorbs as latency. Large writes are [now encrypted on other threads](executor-throughput.md).

## Again on e865370

[The manual](../../docs/performance-network.md#on-separate-machines) has every run. At 40,000/s the primary sent 392 to 414 MB/s by default, 324 to 330 with the relay, and 288 to 293
with compressed XML. A stream is 82 MB/s, so the relay saves one of the two that cross the link, and compression about 70% of both. A relay's crash stopped commits for 106 to 117 ms
at this rate, against 15 to 18 ms for a direct standby, so it stays off. The closed loop is no faster than the baseline's, because the tunnel limits both; the primary uses half the CPU time.

# The gateway and a silent primary on separate machines

## The questions

One machine cannot answer these, because its processes share a kernel, a clock and a loopback device without a packet cost.

1. When the primary's host goes silent and loses its unsynced writes, how long does a transfer wait, and does a real network's jitter cause needless failovers at a `silence_timeout` of 300 ms?
2. 10,000 direct connections had a p99 of 453 to 928 ms at 40,000/s in 0.3.0. Does a gateway on the client's host bring that within 1.5 times the batched load's?

The smallest cluster that answers them has seven machines: six nodes, and one for the load, the gateway and the third monitor.

# A timed-out write overwrote a later confirmed one

**Who found it.** A model-labelled tester of the clients.

**How it showed.** A program set an overdraft to 1000 and then to 0, each with the examples' retry function, while its packets
were dropped for 4 s. Both were confirmed, and seconds later the overdraft was 1000 again.

**Cause.** The clients closed the timed-out connection normally, so the kernel kept retransmitting the first attempt. The retry
overtook it on a new connection.

**Fix.** All four example clients close with a reset. That ends the retransmission, and a node that receives the reset drops
what it has not handed to the executor, whose queue is ahead of the retry.

**Rejected.** The node cannot do it alone: it does not know which connections belong to one client, and a normal close looks
like a half-close, whose requests must run. Retrying on the old connection keeps the order, but hangs if that connection is dead.

**Not covered.** A reset is no fence: see [bug-lost-reset-runs-timed-out-write.md](lost-reset-runs-timed-out-write.md), which added one.

**Cost.** Node.js has no public call that resets a TLS socket, and node-redis hides its socket, so both JavaScript examples use internals.
ioredis's `disconnect()` now also discards commands that the node has not read.

**Tests.** `test_timed_out_write_is_discarded_with_its_connection`, with and without TLS. It delays the write by pausing the node.

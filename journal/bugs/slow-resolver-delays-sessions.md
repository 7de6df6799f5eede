# Lookups of a lost site's names delayed every other connection

**Who found it.** A model-labelled tester of the monitor's fixes.

**How it showed.** `dr` was dialed by host name, and was lost with its name servers, so each lookup took 10 s. After a restart of the nodes of `main`, which use IP addresses, the first write took 40 s. The failover after a crash took 5 s.

**Cause.** Asio runs all lookups of an `io_context` on one thread, even those of IP addresses, and each lost peer always had one queued.
Since [the acceptor probes a session's source](copy-with-same-host-name-counts-as-remote.md), a session waited in the queues of both processes.

**Fix.** `ResolverService` parses an IP address at once, and resolves each other address on its own thread. Only dials used that queue; the other callers of `resolve_address` block their own thread. [A shared connector](../decisions/lookups-and-connects.md) has since replaced it.

**Rejected.** A thread that a peer owns would block the event loop when the peer is removed. A thread for each lookup has no bound, because a lookup cannot be cancelled.

**Cost.** One mostly idle thread for each address with a host name that the process has dialed. As before, a slow lookup delays the dials of that address, and the exit of the process.

**Tests.** `SlowLookupTest`. With one queue for all addresses, both `DoesNotDelay*` tests fail.

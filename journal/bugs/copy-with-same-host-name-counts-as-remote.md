# A clone of a host acknowledged for the original's site

**Who found it.** A model-labelled tester of the operator's tools, from the limit of [an earlier fix](copied-directory-counts-as-remote.md).

**How it showed.** A clone of `dr1`'s host ran in `main`, and resolved `dr1`'s host name to itself. While `dr` was cut off, 73 transfers were confirmed. All were absent after the loss of `main`.

**Cause.** The acceptor of a session compared only the text of the source's `peer_address`, which a clone has too.

**Fix.** Each transport has a random id, which its hellos and replies carry. The acceptor already probed a peer's address while it had no session. It now accepts a session only
from the id that last answered there, and otherwise defers its reply for up to two probes. A probe uses the acceptor's own resolver, asynchronously, and its `routes`.
The id is kept, so a reconnect after a cut needs no probe. A session that a process dials itself needs no check.

**Rejected.** Comparing the socket's source address with the resolved name fails behind a proxy, NAT or a second interface. Comparing the address on which the source listens
fails with split DNS, and accepts a clone that has the same private IP address.

**Cost.** After either process restarts, a session needs a successful probe: usually one more handshake, or up to a dial timeout if the probe of a dead host is still pending.
A firewall or `routes` that let only one of two processes dial used to work by accident, although the deployment guide requires both directions. Two fields in the handshake.

**Limit.** If the acceptor's own resolver or network leads to the clone, the clone is the process at that address, and nothing in the protocol shows its site. A copy of a running process's memory has the id too.

**Tests.** `WireTest.RefusesClone*`. The other tests of `WireTest` now run a listener at the address that their hand-written hellos name.

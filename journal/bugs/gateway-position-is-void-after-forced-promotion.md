# POSITION returned a position that a forced promotion had discarded

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** After a forced promotion, a gateway connection's `POSITION` returned its discarded write, even after
fresh reads.

**Cause.** The node echoed the connection's position in the reply to a repeated transfer, which restored it after the
gateway had forgotten it. And the gateway answered `POSITION` without asking any node.

**Fix.** A write neither carries nor echoes a position. The first `POSITION` in each new epoch asks the primary whether
the position still holds. After a void one, a barrier finds the new position. See the decision on
[positions](../decisions/connection-positions.md).

**Test.** `PositionIsCheckedOnceInEachEpoch`.

**Cost.** One round trip for a connection's first `POSITION` after a change of epoch, unless it has written since.

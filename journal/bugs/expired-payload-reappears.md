# An expired payload reappeared on the same gateway connection

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** One `TRANSFER.GET` showed `payload_expired`, and the next, from a standby that lagged by 50 ms,
showed the payload.

**Cause.** A plain `TRANSFER.GET` was sent without the connection's position, because a transfer is final. Its payload
is not.

**Fix.** Every read but a scan's later page carries the position. See the decision on
[positions](../decisions/connection-positions.md).

**Test.** `TransferLookupOnAStandbyCarriesTheConnectionsPosition`.

**Cost.** A `TRANSFER.GET` directly after a write waits until the standby has committed that write.

# Retries on new connections filled a gateway during an outage

**Who found it.** A model-labelled tester of the fix for [a refused retry](read-misses-retried-unknown-transfer.md).

**How it showed.** During a cut between the sites, one client retried a transfer on one new connection after another.
The gateway then refused all clients with `max number of clients reached`.

**Cause.** Two fixes of this round met. A refused retry asked for a barrier, and a closed session waited for any barrier
that was asked for.

**Fix.** A closed session waits only for a record that one of its own attempts may have written. See the decision on
[positions](../decisions/connection-positions.md).

**Test.** `DiscardedQueueDoesNotWaitForAnotherConnectionsRecord`.

**Cost.** None.

# A standby that had missed an epoch could not return without a monitor

**Found by** a model-labelled tester of the commit rule and failover.

**Symptom.** `dr2` was down during a switchover, and started while the monitors were down. It never joined, so the loss of `dr1` stopped writes.
A former primary could not return either.

**Cause.** The node asked for admission to the epoch of its saved record, and ignored newer records until it was registered.

**Fix.** A member that no monitor has registered for 1 s sends a `RecordQuery` to the other members, and adopts the record of a later epoch. It
saves that, drops its void log, and then asks that epoch's primary for admission.

**Safety.** Adopting a record only raises the node's promise, and passes the checks that a registered node applies: the cluster id, the history, the
site, and no loss of committed log. The node stays unregistered, so it acknowledges, reports and serves nothing. The [admission](../decisions/amendments.md) is
unchanged, and assumes nothing about the age of the disk: other nodes cover the promise, and the node is suspect. Its log is compared with what it
acknowledged in this epoch only after the truncation, so a void tail cannot pass for that. What it lost of earlier epochs is below the start LSN, which
every recovery must reach. An empty or unnamed directory, or one at another address, adopts nothing.

A request now also carries the claim id, because a discarded history can have used the same epoch number.

**Limit.** A node whose peer address changed while it was down still needs a monitor.

**Cost.** One new message, and one field.

**Tests.** `VoterViewTest.StandbyThatMissedAnEpochReturnsWithoutMonitors` and the four tests after it.

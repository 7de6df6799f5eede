# `POSITION` missed a confirmed write after a reconnection and a `LOG.READ`

- **Found by** a model-labelled tester of the fixes to clients.
- **Showed** as the old value from `AFTER` on a lagging standby, after `SET`, a switchover, `LOG.READ` of an old page and `POSITION`.
- **Cause.** Any read gave a new connection a position of its own, so that `POSITION` was [no longer a read](position-is-zero-after-reconnect.md).
- **Fix.** Only a logged write or a read of the latest state counts. `LOG.READ`, `AFTER`, `TRANSFER.GET` and a scan's later pages do not.
- **Rejected.** Letting them count on a standby: a client can reconnect to a primary that has since become one.
- **Cost.** After only such reads, the first `POSITION` takes a round trip and is newer than what they returned. On a standby it needs `READONLY`.
- **Test.** `PositionAfterAReadOfAnOlderStateCoversLaterWrites`.

# `POSITION` did not cover an expiry that `LOG.READ` reported

- **Found by** a model-labelled tester of the clients.
- **Showed** as a payload that a lagging standby returned, under `AFTER`, to a client that had seen it expired.
- **Cause.** `LOG.READ` applies the newest expiry to old records, but reported only the position of its last record.
- **Fix.** A page with an expired payload raises the connection's position to the expiry's record. Other pages do not.
- **Elsewhere.** `TRANSFER.GET` and `TRANSFER.RESOLVE` were right. `POSITION` inside a `MULTI` that writes was not, if the payload expired between
  the execution and the reply; it now returns the expiry's position then.
- **Cost.** None.
- **Tests.** `PositionCoversTheExpiryThatLogReadReported`, `PositionInsideMultiCoversAnExpiryThatOvertookItsReply`.

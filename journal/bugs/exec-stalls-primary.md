# One `EXEC` stopped the primary for seconds

- **Found by** a model-labelled tester of the guards and limits.
- **Showed** as 5 to 7 s without a commit, and a failover, after 35,000 retries of a 7,500-leg id in one `EXEC`.
- **Cause.** Each retry decoded all stored legs on the core thread, and no limit counted that work.
- **Fix.** A stored value that is longer than the retry could encode is a `CONFLICT` without decoding. So a command's work is in proportion to its
  request or its reply, and both are limited.
- **Elsewhere.**
  - `TRANSFER.GET` under `WATCH` decodes too; the [corrected reply size](batch-reply-exceeds-limit.md) bounds it.
  - `INCR` read all digits of a 1 MiB value; `parse_integer` now stops at 20 characters. Only reading found this.
  - Requests that log nothing never filled a frame. A batch now ends after 4 MiB of requests and replies, and a connection whose large requests ended it goes behind the others.
  - Transactions with replies above 256 KiB share 256 MiB/s, because each can copy 64 MiB before it is refused.
  - A repeated prefetch copies at most 1 MiB on the core thread.
- **Cost.** `BUSY` beyond that rate. The 500 ms queue limit now also applies between large transactions that 0.2.0 ran in one batch. Under ThreadSanitizer, the third of
  three pipelined ones got `BUSY`, so `TransactionsThatReadLargeValuesCauseNoBusyForTransfers` now sends them one at a time.
- **Tests.** `RetryDoesNotDecodeALargerStoredBatch`, `ExecutorWorkTest`.

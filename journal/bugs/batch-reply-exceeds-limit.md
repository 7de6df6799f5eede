# The reply limit undercounted batches

- **Found by** a model-labelled tester of the guards and limits.
- **Showed** as an `EXEC` of 51 KB that committed, built a reply of 727 MB and lost its connection, instead of getting `ERR`.
- **Cause.** `Reply::get_byte_count` counted a transfer's stored bytes, 5 for a leg that is sent as 57.
- **Fix.** It counts what `write_reply` sends: strings and legs exactly, positions and optional fields at their longest.
- **Elsewhere.** Errors, accounts and the replies of `ECHO` in `MULTI` were undercounted too. An `MGET` of over 128 MiB in `MULTI` failed alone while the
  other commands took effect. An `MGET` of exactly 64 MiB of values was refused. A `MULTI` queue did not count legs, so one `LOG.READ` entry could
  have 190 MB; with 64 bytes for each leg it stays below the reply limit. Larger entries in old logs are still delivered, or a consumer could never pass them.
- **Cost.** One `EXEC` holds at most about 500,000 legs.
- **Tests.** `ReplySizeTest`, `ReplyLimitCountsTheBytesThatAreSent`, `MultiGetMayReturnValuesOfExactlyTheLimit`, `QueueLimitCountsTheLegsOfBatches`.

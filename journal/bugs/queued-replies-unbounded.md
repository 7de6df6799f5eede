# Replies behind a blocked read counted towards no enforced limit

- **Found by** a model-labelled tester of the guards and limits.
- **Showed** as 3 to 4 GiB resident, with no connection closed and `BUSY` for other clients.
- **Cause.** An immediate reply in a pipeline was charged as a request. That limit only refuses data commands.
- **Fix.** What no overload refuses, immediate replies and `WATCH`, is charged to the buffers, whose limit closes connections. So are finished replies that wait for their turn.
- **Elsewhere.** Writes behind a blocked read held their prefetched values, which made other clients' writes `BUSY`; a write is now prefetched once the reads
  before it are done. A throttled connection did not notice that its client had closed; it now awaits `EPOLLRDHUP`, which ends the blocking.
- **Cost.** A write behind a read in one pipeline no longer overlaps its disk reads with that read.
- **Tests.** `BufferLimitClosesConnectionsWithRepliesBehindABlockedRead`, `WritesBehindABlockedReadHoldNoValues`, `ThrottledConnectionEndsWithItsClient`.

# Concurrent reads of stored large values had no memory bound

- **Found by** a model-labelled tester of the guards and limits.
- **Showed** as 3.5 GiB and rising, with 900 clients that each read 8 MiB promptly.
- **Cause.** A read was known to be large only if its values were in memory. Otherwise one of 16 workers built the whole reply, which then waited, uncharged, for a bulk thread.
- **Fix.** Only a bulk worker loads more than 64 KiB; any other returns the read as large. A bulk thread runs four such jobs at once. Finished replies are
  charged as buffers, and are serialized only as the client reads. The same run now peaks at 530 MiB.
- **Elsewhere.** Each worker kept its largest `ReadSet`. The prefetcher ran 32 jobs of up to 128 MiB before it counted any: now a job loads at most 4 MiB,
  except for one on each thread. A blocking storage read holds at most 8 values other than accounts, instead of 64.
- **Cost.** A cold large read starts twice. A cold `MGET` overlaps 8 disk reads instead of 64. Neither was measured.
- **Tests.** `OnlyABulkWorkerLoadsLargeValuesAndPayloads`, `TransactionLoadsLargeStoredValues`.

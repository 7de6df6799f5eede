# A crash reset the age of the payloads that the store had not flushed

**Who found it.** A model-labelled tester of the storage.

**How it showed.** With a retention of 80 s and a crash of all nodes after 66 s, payloads expired 67 s late.

**Cause.** At start, the payload clock dropped its samples beyond the store's position. After a crash that is the last flush, which under a light load can be weeks old.

**Fix.** It keeps the samples up to the commit LSN that the log proves, and clamps the next one to it.

**Rejected.** Keeping them up to the end of the log. A running node can drop an uncommitted tail, and new payloads at those LSNs would then expire early.

**Cost.** None.

**Test.** `PayloadClockTest.KeepsTheAgeOfCommittedLogOnly`. It covers the clock; only the reproduction, which takes 90 s, covers the LSN that a node passes to it.

# A redis-py reader stayed on the demoted primary whose disk hung

**Who found it.** A model-labelled tester of the clients.

**How it showed.** After a failover from a primary with a hung disk, 1 of 16 readers got `TRYAGAIN` on every retry, without end.

**Cause.** A monitor names the old primary for a few milliseconds after it has closed its connections. The node's core thread then
blocks on the disk, so the node neither learns the new primary nor declares itself isolated. Only those two states closed
a connection.

**Fix.** While the watchdog reports the core thread as blocked, the I/O threads close a connection after a `TRYAGAIN`. That frees any
library, also on a primary that blocks before its demotion.

**Rejected.** Leaving a node after every `TRYAGAIN`, in the examples: it frees no other client, and drops the requests of other tasks
after one slow read.

**Cost.** Such a client stays for up to 2 s, the watchdog's timeout. A client of a node that recovers from the block must reconnect.

**Test.** `ReconnectionTest.NodeWithABlockedCoreThreadClosesAConnectionAfterTryAgain`.

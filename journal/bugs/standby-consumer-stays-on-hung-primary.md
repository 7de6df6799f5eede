# Standby consumers moved to the primary whose disk hung, and stayed there

**Who found it.** A model-labelled tester of the clients.

**How it showed.** After a failover from a primary with a hung disk, 4 or 5 of 16 ioredis consumers got `TRYAGAIN` for every `LOG.READ`.

**Cause.** For 1 s after the failover, until its last status expires, monitors list the old primary as a healthy standby. ioredis
reconnects in that second. The node then never closed the connection, as in [reader-stays-on-hung-primary](reader-stays-on-hung-primary.md).

**Fix.** That bug's fix. Monitors list the node as down before it closes the connection, so the consumer moves to another standby. Discovery is
unchanged: a monitor cannot know of a block before the node falls silent.

**Cost.** A consumer that picks that node waits about 2 s.

**Test.** `ReconnectionTest.NodeWithABlockedCoreThreadClosesAConnectionAfterTryAgain`.

# After one stall, bulk writes no longer yield to payments

**Status.** Open. The script was not run again on 0.5.0, because it needs 12 idle cores. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** 16 connections without pipelining sent 3,500 payments/s beside 24 connections with batches of 7,500
legs. After one pause of the remote standbys for 1.5 s, the payments stayed at 53/s until the load ended. With 64
payment connections it did not occur.

**Cause, inferred.** `WriteAdmission::end_interval` spaces bulk writes only while it sees 2,000 confirmed ordinary
writes a second. A stall ends that, the batches raise the latency, and at that latency these clients never reach 2,000/s
again.

**Where else to look.** `has_steady_writes` also enables the window for deep pipelines. A bulk load that starts before
the payments, or a failover, should lead to the same state.

**Test.** [Its script](../../tests/reproductions/limits/payments-never-recover-beside-bulk-writes.py), which
`test_open_bug` runs as an expected failure.

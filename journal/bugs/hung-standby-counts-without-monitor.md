# A `received` standby with a hung disk counts while no monitor is active

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** With no monitor running, the disk of `dr1`, at `received`, hung. Six seconds later, transfers were
still confirmed with its memory as the only remote copy. The manual says that it stops counting after 2 s. No write was
lost.

**Cause, inferred.** `OpenViews::update_counted_voter` ignores `has_disk_fault`. A faulty standby stops counting only
when a view removes it, and that needs an active monitor.

**Where else to look.** The same should hold while etcd is unreachable.

**Test.** [Its script](../../tests/reproductions/failover/hung-standby-counts-without-monitor.py), which `test_open_bug`
runs as an expected failure.

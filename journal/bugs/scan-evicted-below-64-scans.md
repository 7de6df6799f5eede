# A node under load evicts scans before it has 64

**Status.** Open. The script was not run again on 0.5.0, because it needs 12 idle cores. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** 60 scans of a million accounts started during 40,000 transfers/s. 38 of them lost their cursor within
33 s, although a node promises to keep 64 for 60 s. 24 scans all survived.

**Cause, inferred.** `ScanCursors::make_space` also evicts once the snapshots hold `kMaxSnapshotBytes`, which is 256
MiB. Each snapshot is charged for its copy of the unapplied rows, and for the pending runs that it shares with others.

**Where else to look.** The pending runs grow with `memory_bytes`, and the limit does not. On the recommended host, one
scan could exceed it.

**Test.** [Its script](../../tests/reproductions/limits/scan-evicted-below-64-scans.py), which `test_open_bug` runs as
an expected failure.

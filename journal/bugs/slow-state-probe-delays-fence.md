# A pending probe of a very slow state volume delays the fence

**Who found it.** A model-labelled tester of [that probe](hung-state-volume-is-unnoticed.md).

**How it showed.** Syncs of the state volume took 14 s on main2 and dr1, and main1 was killed. Writes resumed after 33.7 s, against 28.3 s without the probe.

**Cause, by reading.** A recovery does not fence a node while it reports a disk fault.

**Not fixed.** It is a cost of the probe, without which a switchover stops writes for as long as the volume hangs. The fix for [very slow disks](very-slow-remote-disks-delay-failover.md) does not cover it.

**Test.** `ReportedFaultDoesNotDelayTheSavesOfTheNeededStandbys` is expected to fail.

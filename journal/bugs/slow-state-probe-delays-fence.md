# A pending probe of a very slow state volume delays the fence

**Who found it.** A model-labelled tester of [that probe](hung-state-volume-is-unnoticed.md).

**How it showed.** Syncs of the state volume took 14 s on main2 and dr1, and main1 was killed. Writes resumed after 33.7 s, against 28.3 s without the probe.

**Cause, by reading.** A recovery does not fence a node while it reports a disk fault.

**Fix.** Once the primary has crashed or restarted, the probe of the recovery counts stalled nodes, so they start to save the fence at once. That epoch can never resume, so the claim stops nothing.

**A silent primary is still not fenced** until a call of each needed node has finished. Until then, the monitor cannot tell a slow volume from a hung one.

| Option for a silent primary | If it is dead, and the volumes are slow | If it returns, and the volumes hang |
|---|---|---|
| Claim at once | Saves less than one disk call, of the seven that the failover takes | Writes stay stopped until a volume recovers |
| **Wait** (chosen) | Costs that time | Writes resume, because commits need no save |

With calls of over 5 s, the two saves alone take over 30 s, so neither option meets promise 5.

**Tests.** `ReportedFaultDoesNotDelayTheSavesOfTheNeededStandbys` and `SilentPrimaryIsNotFencedWhileTheNeededStandbysCannotSave`.

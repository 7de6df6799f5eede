# Changed tests: the simulator's harness

| Old test | Why it changed | Replacement |
|---|---|---|
| `AmendmentOracle`, and the checks of voters, admissions and suspects in `LogOracle` | Those mechanisms are gone | `ViewOracle`, `IdentityOracle` and `find_proof`, which check every commit against each open view, and every activation against the reports |
| "A node that is not suspect holds what it acknowledged", checked after each step | A damaged node now keeps its token with a shorter verified log | `IdentityOracle` checks `max_end_lsn` in each fence report. The checks of reads are unchanged |
| The fault "old disk" restored only rollbacks that etcd or the identity file would reveal | Every rollback is in the fault model now | Any number of disks, at any age, with and without a reboot. A run ends early only if a recovery by all reports finds that every eligible node has lost a write, after a rollback |
| The fault "flipped bit" spared the last write | Damage there no longer looks like a torn write | Five kinds of damage, often in the last write. A payload may stay unreadable only if no member can supply its frames |
| A blocked run was excused if a whole commit set was suspect, or the log was lost | There are no suspects | It is excused if the oracles' own quorum logic finds no proof and no intact next frame. The monitor must also name a remedy |
| `RuleOracle` knew of an empty start only from an empty log | A restored state file can bring back the mark of such a start (seed 101987) | The restore of a snapshot with that mark counts as an empty start |
| `simulator_quarantine_seeds` | There is no quarantine | A fifth of the seeds has damage as its only hazard, and all use the production options of the log |
| `simulator_seed_4319` and `_804956` | A seed's schedule changes with every new fault, so they no longer reproduced their bugs | The directed scenarios `RebuildRelayTest` and the unit test `AlternatingRelayTest` cover both bugs |
| `simulator_seed_800205` and `_803317` | The same, and admissions are gone | The ported scenarios of a restarting standby in `restarted_evidence_test.cpp` |
| `make test` ran 150 seeds for each core | A seed takes longer, because half of them now end with a takeover | 100 seeds for each core |
| `LargeRecordTest.RepeatedCopiesDoNotDelayTheNextFailover` read `voters` | The record has a view instead | It counts the voters of that view |
| `mutations.cmake` | Text patches broke with every rewrite | Named points. Those of deleted mechanisms have no successor: observations, start counts, registration, suspects, amendments, freeze witnesses, voter changes, unopened nodes and the quarantine. `late_fence` and `keep_stale_intact_flag` patched in a fault instead of removing a guard, and were dropped |

`DiscoveryTest.SiteThatResumesBehindACutIsNotAdvertised` and `SlowPrimaryTest.StarvedPrimaryIsReplacedByANodeWithSpareCpu` each failed for one seed once the
schedules had changed. Both tests are unchanged, and the product was fixed.

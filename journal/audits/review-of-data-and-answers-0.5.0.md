# Review of the fixes for lost data and wrong answers in 0.5.0

A model-labelled review of commit 4e483415 against release 0.4.0 (237933a8), by a reviewer who wrote none of it.
It is by reading only: no test was run, so "fixed" means that the code and a test for it exist. The gateway's queue and
the uploader were only sampled. The N numbers are those of the list of known bugs of 0.4.0. Source paths are relative to `src/`.

**Result.** Neither subject is finished. Of 23 known bugs, 10 are fixed, 6 have an accepted proof for what remains, 5 have a
fix left to try, and 2 were not addressed.

## Known bugs: lost data

| Bug | Verdict | Evidence, or the fix left to try |
|---|---|---|
| N1, archiving never resumes | Fixed | `archive skip` [works below the head](../bugs/lost-object-blocks-fill.md). The reports then hide that loss: lead 1 |
| N2, rollback during uploads | Fixed | The probe checks all new objects, and `TrimVerifier` checks them before a trim |
| N3, stop during a fill | Fixed | Archived payloads need evidence also after a stop |
| N4, incomplete copy of a location | **Rejected** in part | Fixed for log that the nodes still have. A missing object of trimmed log still counts as a copy, and the manual's warning stays. [The sweep](../decisions/archive-trim-evidence.md) was rejected untried, because a rewind would stop trims. Try a slow sweep of headers that copies the one object, or only reports it |
| N5, restore omits lost payloads | Fixed | It reads each older object's header. Damage behind a valid header still needs `archive verify` |
| N6, restore loses a repaired payload | Fixed | A repair makes a checkpoint due. Its second half depends on N11 |
| N7, the archive's last seconds | Proof accepted | A clean stop is fixed, with a test on processes. If every node is destroyed, no copy of the last writes exists, and only a new kind of commit rule could make one. A time between a gap and a checkpoint has no base |
| N8, old payloads while a site returns | Proof accepted | [Counting the site](../decisions/limits-of-lost-copies.md) does not change when the bytes cross the link. But "and nothing else" in promise 1 is false: see the manual, below |
| N9, `received` and `site_loss_rule` | **Not addressed** | No file of this round names it. No fix is likely, because the operator chose one durable copy fewer. Write that proof, and name the tests that show that the loss is never silent |
| N10, every copy of a frame is damaged | **Rejected** in part | [The proof](../decisions/limits-of-lost-copies.md) holds for damage to a header or a record. It is wrong for damage inside a payload: the body checksum omits payloads (`log/frame.cpp:180-195`), so every changed row can be proven intact. Payloads are most of a frame of 2 KB transfers. Try applying such a frame, and losing only that payload |
| N11, copies damaged in different sectors | **Rejected** in part | Two copies are combined, but only by replacing a prefix (`copy/frame_combination.cpp:21`). Alternating damage still loses the frame, and is in neither the known issues nor an expected failure. Subsets were rejected untried. Try subsets of contiguous runs of sectors, or choose each payload by its own checksum |
| N12, unnoticed rollback | **Not addressed** | The manual proves only assumptions 1 to 3, and these are 5 and 6. A false attestation needs only a short proof. For a snapshot with memory, try renewing the token when the VM generation id changes, or prove that nothing can help |
| N20, deleted blob file | Fixed | The open checks each listed file. A unit test only |
| N24, lost segment is requested for ever | Fixed | It arrives as damage. A unit test only. See lead 4 |

## Known bugs: wrong answers

The proofs are in [one decision](../decisions/limits-outside-the-server.md).

| Bug | Verdict | Evidence, or the fix left to try |
|---|---|---|
| N18, second process under a standby's name | **Rejected** | The proof excludes only a fix without clocks. The lease was rejected untried, for its cost, and that cost is overstated: only a process with another directory or host than its predecessor must wait, not each failover. Try withholding its acknowledgements for `failure_timeout` plus 0.75 s. The present limit already trusts that clock; only a suspended host would remain |
| N19, an epoch starts twice | **Rejected** in part | The second start cannot be prevented: accepted. Equal positions in two histories are a wrong answer with a known fix, which was rejected untried for its size. Try, at level 2, a random gap in the first epoch that a newly started monitor claims. A running monitor can already notice the rollback |
| N22, false `LOG CONFLICT` | Fixed | `drop_restored_void_log`. A unit test only. See lead 6 |
| N29, log time stays ahead | Proof accepted | [Both steps](../bugs/log-time-stays-ahead-after-correction.md) hold: `EXPIRED` is final, and a wrong jump looks like a correction |
| N37, `ca_file` has no test | Fixed | `test_s3_trust.py`, with a control. It is skipped without a mount namespace |
| N38, `host-files` | Fixed | Both parts, each with a test |
| N77, late write without a condition | Proof accepted | The node gets the same bytes in both runs, and the result is linearizable |
| N78, `WATCH` ends unnoticed | Proof accepted | Also [two real failed attempts](../bugs/shared-client-loses-watch.md) |
| N80, libraries round and resend | Proof accepted | The server's reply is exact, and it cannot see the library's settings. Both tests that the journal names exist |

## Requirements: lost data

| Requirement | Holds | Evidence |
|---|---|---|
| One function decides deletion | In part | Trimming, the rebuild's source and handover, store replacement, the backfill and the restore's trim call `list_undeletable_log`. A backup calls it only for its report. The backfill forgets log by `list_required_ranges` and its peers' offers, and unverified files are deleted without it (leads 3 and 4) |
| Objects are checked at the trim | Yes | Header and last byte, under the current id |
| A rebuild keeps every byte until it has a verified copy | In part | Faulty ranges and blob files are kept. Lead 4 is the exception |
| An error is never "absent" | Yes | All six instances of the earlier design review are changed, and `check_ignored_errors.py` runs in the lint. It matches names, so it misses `if (!result)` |
| A gap only if no member has the log | In part | `GapPlanner` does that for `archive skip`. After a stop, the whole stop becomes a gap unless one member can obtain all of it, which is deliberate (`archive/state/gap_planner.cpp`, `add_absent_gaps`) |
| One function says what restores | Yes | The uploader, `archive verify` and both restores use `RestorabilityScanner`. `archive status` and `doctor` show the uploader's result |
| A filled location restores what its source does | Yes | It copies the first checkpoint after each gap |
| A checkpoint survives errors and a new uploader | Yes | The old uploader finishes it. The test with 5% failures is far smaller than 11,000 chunks |
| "Could not read" is not "damaged" | Yes | `UNREADABLE`; the advice to delete needs another base |
| Archiving and backups resume after a loss; a clean stop archives | Yes | The stop needs a documented order |
| One function says which sites hold a range | In part | `status`, the alert, `can-stop`, `member remove` and `verify` use `PayloadCopies`. It calls data safe without evidence in leads 1 and 2, and in N4 |
| A backup and a restore name what they lack | In part | By ranges. [Lost objects are called archived](../bugs/backup-calls-skipped-payloads-archived.md) |
| The runbooks are right, and tests run them | In part | "Bad batch" and "Reconciling" run from the manual, under a failover, with balances. The corrected step of "Restoring" is tested, but not from the manual's text |
| Invariant: an intact payload stays | In part | The simulator checks it only across the installation of a copy, and not across trims, backfills or merges of segments. **The black-box check lacks it** |
| Invariant: what is called restorable restores | **No** | Neither has it. The simulator uploads no checkpoint |
| The reproductions pass | Not run | Each has a journal file, and each test that those name exists. The script for N16 was replaced, because the fix is the new option `--after` |
| Each fix has an independent test | In part | One run of 25 minutes found seven more bugs, six of them caused by fixes. The fixes of those, frame combination, the replacement of a corrupt store and S3 had none |
| The 15 seeds are explained | Yes | Each has a journal file. The one changed oracle for convergence only delays an unchanged check, which is sound |
| 20,000 new seeds pass, 6,000 with archives | **No** | No such run is recorded |
| The manual's stand-in warnings are gone | In part | See below |

## Requirements: wrong answers

| Requirement | Holds | Evidence |
|---|---|---|
| A resend is invisible | Yes | `leaves_id_undecided` is the one rule, and the executor refuses a transaction that would split. It needs level 2 on both sides |
| A connection never goes back in time | Yes | A barrier follows `UNKNOWN`, and `get_max_acked_lsn` bounds a standby by its log's end |
| Typed verdicts, and `BADPOSITION` after a barrier | Yes | No test of an error's text remains in the gateway or the reader |
| The gateway's simulation has every command | In part | Its model has eight abstract commands. The simulator, with the real executor, has ten kinds, and no settlement, scan or `LOG.READ` |
| One serial order explains random pipelines | Yes | `test_command_history.py`, with mutations. It has only switchovers |
| Log time follows the median | In part | The reported cases are fixed, but **the fix added two wrong answers**: one slow clock lets late writes through while half of the nodes are down, and one of two equal sites can move log time ahead for good. [The decision](../decisions/log-time-median.md) lists both as changes from 0.4.0. The cost is recorded in round trips, and not measured on processes |
| The ledger follows the manual | Yes | Both cases, and both tests are replaced |
| Only the log and the state end a process | In part | Syncs, credentials and the partition check are fixed. Jobs still catch nothing, and new code starts threads unguarded (lead 5) |
| Revocation ends a gateway's connections | Yes | Also idle ones, with tests on processes |
| The reproductions pass | All but one, not run | The scan across its node's restart stays, as permitted, with an expected failure |
| Each fix has an independent test | In part | The command history found four more bugs. No independent test of revocation or of the credentials is recorded |
| A history of every command under faults has no violation | **Not shown** | No run is recorded. The injector has no wrong clock and no forced promotion. Commit 5a4def6b exempts some writes from `rule_unmet`, and needs an independent check |

## The manual

| Change | Where |
|---|---|
| Removed, rightly | The warnings for N1, N2, N6, N13, N16, N20, N22, N25, the record after an outage, and the dictionary |
| A stand-in warning stays | `archive.md`: "Nothing checks the objects of log that is trimmed already" (N4). `clients.md`: the second process (N18) |
| A weaker promise | `commands.md`: one wrong clock was always harmless, and now only "while all nodes answer" |
| A weaker promise | `upgrades.md`: "no error" has two exceptions. `gateway.md`: a transaction in which a write gets `EXPIRED` may not be resent. Both were false before |
| A new warning in place of a fix | `archive.md`: once the tables are removed, `status` and `verify` take archived payloads as given up (lead 2). The lag can be too low after a failover |
| False | `guarantees.md:20`, "and nothing else", and `rebuild.md:83`, "everything else keeps working". The known issues say that `LOG.READ` and `LOG.POSITION` then fail |
| Missing from the known issues | What remains of N4, N10 and N11, and leads 1 and 2. The README names none of the open bugs |

## Leads

A model-labelled tester reproduced 1 and 2, and also suspected 3, 6 and 7. The others are from this reading. Only 1 and 2 have a reproduction.

| | Location | Suspicion |
|---|---|---|
| 1 | `consensus/health/payload_copies.cpp`, `list_archived_ranges` | It subtracts lost gaps like any other. After a skip of lost objects, `verify` and `status` report no loss, and nothing protects the parts that nodes still have |
| 2 | `consensus/health/payload_copies.cpp`, the constructor; `copy/payload_backfill.cpp:91` | With a retired archive, every node counts as a holder of archived log that it has yet to copy. `member remove` may let the last holder go |
| 3 | `copy/payload_backfill.cpp:99-104` | It forgets archived log on its peers' offers, also while the only holder is down |
| 4 | `copy/missing_log.cpp:45` | `*.unverified` files are deleted when the missing list is empty. Since the fix of N24, zeros can empty it, and nothing reads those files first. Intact payloads in their damaged frames are then lost |
| 5 | `archive/format/stored_log.cpp:139` | It uses `std::launch::async`, and not `kAsyncIfPossible`. Each trim check starts up to 7 threads in a job without a handler, so a limit on threads aborts the node |
| 6 | `node/storage/node_storage.cpp:163, 177` | Both truncate all later log without `list_undeletable_log`. One foreign segment could delete later, intact ones |
| 7 | `admin/reports/trimmed_log_check.cpp:79` | `verify` reads a header for each trimmed object on every run, so on a large archive it may always time out |
| 8 | `copy/rebuild_directory.cpp:177` | `commit_rebuild` still syncs on the core thread, and a failure ends the process |

## What is left

1. N10: apply a frame whose only damage is inside a payload.
2. Leads 1 and 2, and the backup's report of lost objects: reports that call lost or single copies safe.
3. Leads 3, 4 and 6: deletions that bypass the one rule.
4. The two new wrong answers of log time: fix them, or record why the old bug was worse and add expected failures.
5. N4 for trimmed log, and N11 for alternating damage.
6. N18 and N19: make the attempts.
7. Both invariants in the black-box check, the second one in the simulator, and the first one beyond installations.
8. Record 20,000 seeds, and a command history under faults, on the final code.
9. Lead 5, which is one word, and then leads 7 and 8.
10. Independent tests of the fixes that had none.
11. Proofs or attempts for N9 and N12.
12. Correct the two false sentences of the manual, and list each open item in the known issues, with an expected failure.

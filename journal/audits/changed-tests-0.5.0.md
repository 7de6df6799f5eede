# Tests that changed in 0.5.0

A test may be replaced only if it was wrong, and only by one as strict. This is a model-labelled review, by a reviewer who
wrote none of the fixes, of the changes to existing files in `tests/` between release 0.4.0 (`237933a8`) and `86ffc579`.

The reviewer read the authors' lists and each part of the diff that removes or changes a line. It built nothing and ran no C++
test, so the verdicts come from reading. New tests were not reviewed.

## Objections

| Change | Verdict |
|---|---|
| `PositionInsideMultiCoversAnExpiryThatOvertookItsReply` was rewritten to expect a position from before the expiry, and the manual's promise was narrowed | The old test was right: it guards [a fixed bug](../bugs/position-misses-expiry-in-log-read.md). **The test and the behavior were restored** (c44a8cc7) |
| The gateway's queue simulation sent no request until every node had reported. Not listed | It narrowed the workload. **Removed, and it had hidden [a bug](../bugs/new-gateway-expires-live-cursor.md)**, which is fixed (c44a8cc7) |
| `OneWrongClockMovesLogTimeByAtMostASecond` used only clusters in which every member answers | It hid a changed result: if three of six nodes answer and one clock is slow, log time now follows that clock. That cannot be told from two clocks that are ahead, whose effect is permanent. **The old cases are back** in `OneWrongClockOfSixMattersOnlyIfItIsSlowAndHalfAreSilent`. That case is **weaker than in 0.4.0, by design**, and is a [known issue](../../docs/known-issues.md#wrong-clocks) |
| The simulated operator may run `archive skip` if `destroyed_log` is not empty. Not listed at first | The reason is right, but that holds after almost any replacement of a disk, and nothing checked the gaps. **`check_gaps_were_destroyed` was added** (7a570150). It checks only where a gap begins, and `destroyed_log` includes trimmed log, so a gap that is too long would still pass |
| The new check `rule_unmet` of the command history skips a write that spans a new epoch during a one-way cut | Accepted with a reservation. Log can cross a cut of the acknowledgements, so the check was wrong. But the exemption ignores the cut's direction, and nobody read the remote log of the seed that failed. The check is new in 0.5.0, so no coverage of 0.4.0 is lost |
| `reach_fetch` in `test_monitor_failure.py` waits for the log line `claiming epoch`, and no longer for the stored claim | The old wait could miss a short state. But the fault can now come before etcd has the claim, as in `reach_claim`. It now waits until `fence_epoch` exceeds the old epoch, as the review asked |
| `test_damage_is_repaired_bypassed_or_refused` stops archiving and runs `archive verify` before it damages objects | The stop is accepted, because the nodes now repair a lost object themselves. The added command repairs, so it could hide a problem, and the review asked for a dry run. The test instead asserts that it finds no problem with a log object, because the stop can interrupt a checkpoint's copy. That answer is not reviewed |

## Accepted

| Change | Reason |
|---|---|
| `UnconfirmedWriteGetsUnknownAndMayStillCommit` | A connection's read now waits for its undecided write, by design. The old assertion is kept on another connection |
| `SameAccountIsFundsCheckedAndUnchanged`, the last assertion of `ListsEachSideOfEachCommittedLeg`, and the three models of the ledger | They asserted behavior that contradicts the manual. The replacements check more cases, including reservations |
| `IsReadyOnceTwoClocksAgree` and `WaitsForAThirdClockIfTwoDisagree` | They asserted the bug. The replacements cover every order of reports, and catch the same mutation |
| The member counts in `ForgetsACorrectedClock` and `ForgetsSilentStandbys` | They relied on readiness after too few reports. The assertions are the same |
| `InvalidCredentialsAreRefusedAndNotQuoted` | A node must start without the file. A request gives the error instead, and still must not quote the secret |
| `UsesTheOtherLocationOrFails` | An unreadable copy is not a damaged one. The old assertion stays for a copy that is known to be absent |
| `RepeatsOnlyWhileTheLocationWasWorking` | It asserted that a first request is not repeated, which was the bug. The other assertions stay |
| `AcceptsALaggingLocationAndLogThatWasNeverArchived`, and its fixture's record | It accepted a location that cannot be restored. The old assertion stays once a checkpoint exists |
| `test_backup_replaces_the_log_of_a_history_with_the_same_epochs` kills `dr` instead of pausing it, after a failure | [The test was wrong](../bugs/backup-test-races-with-view.md): its subject needs nodes that have not seen the newer record. It now also asserts that the epochs are equal |
| Two tests that were expected to fail, of a read-only transaction and of `archive skip` | Their bugs are fixed. Both are ordinary tests now, with more assertions. The second repeats the command until it is accepted, because a skip now waits for every member's report |
| The queue simulation's commands and oracle, and `OracleDetectsEachMissingGuardOfTheNode` | The oracle is stricter, and each missing guard must still cause a reordered write. A transaction that decides only some of its ids may now get `UNKNOWN` |
| The simulator's `GatewayOracle` and its workload | A read must equal the counter exactly. The new commands change what each seed with a gateway does |
| The simulator's check of reads on a `replayed` standby | The old bound always applies. The flushed LSN is a further bound while the standby is at that level |
| `has_repairable_damage` also counts copied damage, and `have_archives_caught_up` requires a running archive | Both demand more for convergence. The final check of the payloads is unchanged |
| The simulator's check of a location restarts the chain at a gap's `end_chain` | Such gaps are new. Others are checked as before |
| A simulated node exits if its open returns the injected sync failure | The same fault ended the process before, by an exception |
| A simulated node passes every message to its replica, and a closed gateway client still sends | Both match the product's code |
| A unit test catches `extend_emptied_archive` in place of `StaleCopyIsNotExtendedUnderLoad` | That scenario is unchanged, and the mutation still needs a test that fails |
| The rolling upgrade goes from level 2 to 3, the unsupported link level is 99, and the compatibility test adds 0.4.0 | Level 2 exists now. The golden files only gained lines |
| Two archive tests rename a directory before they delete it | `rmtree` raced with the nodes' writes. The fault is the same |
| `make test` runs 20 clusters at once instead of 11, and CI runs its checks in phases | The same tests are collected, and no timeout changed |
| Nine scripts of `tests/reproductions` were deleted | Their bugs are fixed, and each has an ordinary test. The reviewer saw six of the scripts pass on a fixed build |

Renamed functions, new parameters and code that moved into helpers change no assertion.

## The testers' scripts

- The script of `n16-kept-transfer-is-listed-as-discarded` selects with `--since`, which the runbook no longer uses. Its
  replacement, `test_commands_agree_on_an_archive_that_starts_late`, checks the listing with `--after` at a transfer's own time.
  That is accepted, although it does not compare the listing with the restore's position, as the script did.
- The script of `rolling-restart-gateway-errors` still shows its bug for scans, which stay a known issue.
- The reviewer moved the open bugs' scripts to `tests/reproductions` itself, so **nobody else has checked that**. A comparison
  of the syntax trees showed the same statements, except for these. `many-store-files-abort-copy-source` also counts the new error
  as the bug. One script uses the other scripts' S3 mock, one shares its set-up with a new script, and one names a memory limit
  that was its tester's default.

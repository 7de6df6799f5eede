# The state of 0.5.0 after the fixes of lost data and wrong answers

All testers and reviewers were models. The code is that of commit a3f54bc1, on which `.ci/run` [passed whole](../decisions/ci-time.md).

## The 121 reproductions of 0.4.0

| Group | Fixed | Open |
|---|---|---|
| Lost data | 41 of 41 | |
| Wrong answers, crashes and security | 26 of 27 | A scan does not outlast its node's restart |
| Hangs | 9 of 28 | 19, with all of "Load becomes an outage" |
| Reports | 19 of 25 | 6 |

The README lists 61 open bugs, because it also has older ones and new finds. The scripts of 29 are in `tests/reproductions/`. Four of those run in CI, and the others with `SITELOG_HEAVY_REPRODUCTIONS=1`. Most of the remaining bugs have no test that is expected to fail, among them N4, N10, N11, N18, N19, both clock cases and both crashes.

On that commit, 40 of the 41 scripts of lost data and 26 of the 27 of wrong answers passed, in one run. The script of N16 still reports its bug, because it passes `--since` where the manual now has `--after`; `test_commands_agree_on_an_archive_that_starts_late` replaces it. The fixed hangs and reports ran only on their authors' builds.

## New simulator seeds

**19,996 of 20,000 passed,** with 5,998 of the 6,000 that have archives. The four failures are undiagnosed, and replay only on a3f54bc1. Each violates an oracle that this round added or tightened.

| Seeds | Violation |
|---|---|
| 27110002294 | **Take this first.** "The installation of a copy has deleted the intact payload at lsn=67487", right after `replaced the store by a verified copy` |
| 27110008461, 1000027101996, 1000027105641 | `LOG.READ` on a `replayed` standby ended about 100 bytes before a confirmed LSN that the node had acknowledged |

## New finds

| Testers | Finds | Caused by this round's fixes | Open |
|---|---|---|---|
| Three on 0.4.0, for 40 minutes each: the core, the clients, the operator's tools | 15 distinct, of which two lose data and one is a wrong answer | | 3 |
| One on the fixes of rebuilds, restores and reports | 7, of which one loses data | 6 | 0 |
| One on the fixes of the gateway and log time, with 2.1 million checked operations | 4 | 2 or more | 0 |
| The author of the restore's fixes, on those of the uploader | 2 | 2 | A part of one |

Reviews by reading added [about 25 leads](leads-0.5.0.md) on [rebuilds](leads-rebuild-0.5.0.md), [the archive](leads-archive-0.5.0.md) and [the gateway](leads-gateway-0.5.0.md).

## The 15 failing simulator seeds of 0.4.0

| Seeds | Verdict |
|---|---|
| Three weakened rules | The product: [a monitor's first record](../bugs/first-record-weakens-rule.md), and [messages that counted as no contact](../bugs/service-messages-are-no-contact.md) |
| Replicas that did not converge | The product: [a repair beyond a segment's named end](../bugs/repair-writes-beyond-named-end.md) |
| A lost payload | The oracle, which checked before the repair had run |
| Ten archives that did not catch up | Five: trimming during a stop, and then no skip (N3, N1). One: a gap over an object that already existed. Four: the oracle's operator never skipped log that a wipe had destroyed |

## What the fixes cost

- **Log time has two new wrong answers,** which need wrong clocks beside half of the nodes down, or in one of two equal sites. The old bug moved log time ahead for good in the default layout, so the fix stays. [A design](leads-gateway-0.5.0.md) would end both.
- A failover waits for one more round trip between the sites. **Nothing was timed,** so the gap of 0.4 s and the commit path's speed are unconfirmed for this code.
- No archived log is trimmed while a required location is down, and `member remove` waits for the copy of old payloads.
- There are two new options: `archive skip --destroyed` and `archive transfers --after`. Feature level 2 is not released yet, so it can still change.

## Not done

- Nobody independent has run the fixes of the testers' late finds, the combination of damaged frames, the replacement of a corrupt store, the S3 changes, or the fixes of the runbooks, the full tails and `site_loss_rule`. The last three fixes came from reading: [unverified log](../bugs/backfill-deletes-unverified-log.md) with a renamed segment, and [`TRIMMED` without a primary](../bugs/trimmed-without-primary.md).
- Two changes of tests lack their independent check: the last assertion of `FramesAfterTheLastValidOneStayInAFileBeyondTheBackfill`, and the race in `damage_archived_object`.
- [The review](review-of-data-and-answers-0.5.0.md) lists what is left of lost data and wrong answers. It rejects the arguments for N18, and in part for N4, N10, N11 and N19. N9 and N12 have no proof, and the black-box check lacks both new invariants.
- One tester once saw `archive skip` give up log that the nodes still had. It has no script.
- [The proposal for overload](../decisions/overload-proposal.md) is unmeasured.

## First reading of the four seeds

Neither guess has been tried.

- In seed 27110002294, node4's store was marked as damaged, and the node replaced it with node0's checkpoint at LSN 73469. It kept its log. The payload is below that LSN, so it was probably only in the old store, and node0's checkpoint refers to it in log that node4 lacks. Check whether it is then in node4's list of missing log, and whether another node has it.
- The three `LOG.READ` pages end 96 to 112 bytes short, which is about one record. `Reader::read_log` awaits the acknowledged log unless the page is full. So check whether the page was full, and whether it reports its last transaction or the state that it read.

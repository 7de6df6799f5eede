# Simulating views, tokens and damage, and named mutation points

## Problem

The [simulator](simulator.md) of 0.3.0 passed its seeds while the README listed nine ways to lose data. It injected only the rollbacks that the
product could detect, spared the last write from damage, and opened the log with other options than production. Its mutation check patched text in 23
files and linked a program for each patch, so every rewrite broke it.

## Mutation points

| Option | Cost in the product | Cost of the check |
|---|---|---|
| Text patches | None | A compilation and a link for each of 79 mutations, and a failure whenever a line moves |
| A macro that is false in the product | None | A second build of every library |
| A global variable | A load and a branch, and a variable that enables data loss | None |
| A weak function that only tests define (chosen) | A comparison with a link-time null | None |

[The earlier entry](simulator.md) had rejected unsafe branches in the source. They are accepted now because the name beside a guard also documents it, and because nine
authors could add points at once without a shared list: a comment above a test names what it catches. The check of 106 points took 2 minutes, and 16 minutes of CPU time. Two rare points
needed 88 s of that, and now have directed tests.

**A wrong guess:** any violation under a mutation counts. `weaken_for_current_standby` was "caught" at seed 395 by a false alarm that had nothing to do with it.
The seed must now pass without the mutation.

## Oracles

A removed guard rarely loses a write, so the oracles check the invariants themselves, with a brute-force commit condition that shares only the rule's formula with the product.
Of 36 safety mutations that unit tests also catch, random seeds caught 26 within 300 seeds, and 20 of those within 35. The other ten need a rare order, such as a
rollback without a reboot, a new epoch or a new view. That showed that the snapshots were too old, so a fault now rolls a disk back by less than a second and then starts a recovery.

| False alarm or blind spot | Cause | Now |
|---|---|---|
| "Lost its payload", 3 in 1,000 seeds | A truncation removed the damaged LSN, but left its unreadable block, which the simulated scrubber then skipped | It scrubs the whole segment |
| A forced promotion passed a node without a report | That node had a full disk, and its status showed a shorter log | The status counts |
| Damage stayed unrepaired although the frame had a copy | An unreadable block is only replaced whole | Every frame of the block needs a copy |
| The rule was weakened for a site that had its data, 1 in 10,000 seeds | A restored state file said that the node had started empty, which the oracle did not know | A restore tells it |
| A forced promotion passed a running node, 3 in 16,000 seeds | The node had sent its last status just before the claim, or ran on another cluster's disk, which the real transport refuses | The last status counts unless the node has stopped or flushed more. Another cluster's statuses are dropped |
| No convergence, 1 in 16,000 seeds | Both current stores were corrupt, and the log that the intact ones needed was trimmed | Such a run ends early |
| The check that a promise is saved could not see an unsynced rename | Reading the state file syncs its directory | It reads a copy of the disk that has lost power |

## Bugs that it found in unreleased code

| Seeds that failed | Bug |
|---|---|
| 17% | A monitor threw at epoch 0, when it parsed the empty view |
| 1 in 600 | A failed save of a view left a disk fault for ever, if a newer epoch's save superseded it |
| 1 in 600 | The newest segment was zeroed whole while its rename was not durable, and the log opened as clean |
| 4 in 2,000 | A copy waited 10 s for each source with a corrupt store |
| 4 in 2,000 | An unreadable block in void log kept a node from adopting a forced epoch |
| 2 in 2,000 | A flaw of the design: `verified_lsn` counts from the applied LSN, so a node can be unable to repair up to the highest one. That wait blocked even a forced promotion |
| 3 in 5,500 | Status predicted a report beyond damage in flushed log, so it named no remedy, and a forced promotion demanded log that nobody had |
| 7 in 3,000 | A standby needed applied frames of which no member had an intact copy, and never got past them with a checkpoint |
| 1 in 16,000 | The replacement of a store waited for ever for a source that had left the cluster |
| 1 in 3,200 | An applied frame without a copy hid a later damaged frame of its segment. The node reported that one as verified, and a recovery waited for ever to copy it |

Two directed tests failed once their schedules had changed, both through bugs of 0.3.0. A node took a confirmation that had waited in a socket during its pause for a fresh one.
And a starved primary could be replaced by a node that was just as starved, whose verdict came half a second later.

## How often an operator is needed

These figures are from seeds 200,000 to 215,999. The faults are far denser than in production, and often hit most of the cluster at once.

| Outcome | Count |
|---|---|
| A takeover set alone resumed writes, if necessary with an attestation | 6,939 |
| After the faults, a wait ended with an attestation | 158 |
| A wait needed a forced promotion, in a run with wiped, rolled-back or misplaced disks, an earlier forced promotion or a loss of etcd | 1,476 |
| The same, with damaged logs and stores alone | 49 |
| The same, with torn writes alone | 0 |
| Every eligible node had lost a confirmed write after rollbacks, so the run ended early | 6 |

## Runs

| Seeds | Result |
|---|---|
| 100,000 to 109,999, and 120,000 to 121,999, on earlier commits | One false alarm, of the rule's oracle |
| 200,000 to 215,999 | 15,995 passed. One failure was the bug of the removed source, three were false alarms about forced promotions, and one had destroyed every usable store. All five pass now |
| 0 to 3,199, after those changes | One failure, the hidden damaged frame, which is fixed |

No single commit has passed 20,000 seeds yet. A seed takes about 0.4 s of CPU time.

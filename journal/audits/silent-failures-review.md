# Review of the work on silent failures and the gateway

This is a model-labelled review of `1a3adcae` to `e2097e19`, by a reviewer who wrote none of that code. It read the parts below against their invariants, and ran only the tests that it added or changed.
It used no sanitizer, so its statements on data races rest on reading. [The changed tests](changed-tests-silent-failures.md) have their own page.

**It found no sequence that loses a write.** A gateway could [reorder two of the ledger's new commands](#the-ledgers-new-commands). Two hangs had left the README without a fix or an accepted proof, and are back.

## The code

| Part | Sequences that were tried | Why they do no harm |
|---|---|---|
| Saves off the core thread | A fence arrives during the save of a view. A second epoch arrives during a truncation. A crash or a shutdown falls between the save, the truncation and the boot page | A later change is separate pending work, and no role or report starts before it ends. The open truncates to the saved history |
| Truncation off the core thread | The core thread appends, raises the commit LSN or publishes an old flushed LSN meanwhile. A repair writes after the cut | The first two need an active node. The applier stops at the commit LSN, which is not beyond the cut. A repair compares the truncation count |
| Record updates | A late update, a missed epoch, or a node from a discarded history | The checksum covers the whole record, and the old filter still judges the result |
| The silence detector and the lease | Stale votes, a paused voter, or two monitors that both act | They only start a recovery. Its quorum and the compare-and-swap are unchanged |
| `site_loss_rule` | A fast failover, or an early claim, applies it before the timeout. An expired status hides a recent contact | Every plan uses the same test for a lost site, and the activation also needs each reporter's own measurement. Expiry keeps the contact times |
| The guard's term for `received` | A commit and a recovery disagree on the commit sets | Both use `ViewQuorum`, and the term is monotone and depends only on the view and the epoch's members |
| `StaleWrites`, `WriteTracker` | A write is overtaken through a sliced write. A held write runs after its link's fence or in a later epoch. A key changes during the load | Held writes go first in both holders. The fence, the epoch and the order are checked again at the execution. Every commit passes the trackers |
| The gateway's resend order and paused links | The sort reorders one client's writes. A fence waits in a paused link while a later write runs | It sorts clients, not requests. The fence precedes the write on the same link |
| Deferred payloads | A reader sees a gap, the source is freed early, or the buffer grows with open gaps | Only header reads skip the copy. Each copy owns its source, and names an offset |
| The standbys' hand-off | The mode changes during an inline flush | Flushes share the log's write lock, and an acknowledgement reads the flushed LSN |

Two costs remain. A write that waits in `StaleWrites` has no timeout, so a read that hangs gets no `BUSY`. A paused link reads no ping, so the gateway abandons a healthy primary if that link gets no reply for 6 s.

It did not review the lookups, the routing of blocked paths, the evidence of damaged disks, or flow control.

## The ledger's new commands

This part covers the execution of reservations and returns, and `ReservationExpirer`, at `12bd8382`. It leaves out history queries, parsing and the encodings.
No sum can overflow, and log time never decreases, so an expiry cannot release a reservation early.

**Finding, by reading.** A client pipelines `TRANSFER.SETTLE r` and then `TRANSFER.RESERVE r`, and a failover loses both replies. The first got `ERR unknown reservation`, and the second is committed. The gateway resends both,
and the settlement now moves money, after the later write. The same holds for a return that precedes its original. That broke the gateway's promise of order.
It was then reproduced and [fixed](../decisions/reservations-and-history.md#bugs-found-before-the-release): the first write gets `UNKNOWN`. If another connection creates the id between the attempts, the resend still succeeds late, which the manual now states as an exception.

## The proofs

[Each proof](../decisions/necessary-waits.md) is valid under its premises. What decides is whether users are promised those premises.

| Proof | Verdict | Premises |
|---|---|---|
| 1: both remote standbys at `received` | **Accepted** | All are promises. (b) defines the level, and (c) is promise 1. (a) is "single failures need no monitor" in the commit rules. Without any local standby, the proof needs only that writes succeed while the rule is met |
| 2: a recovered tail in one site | **Rejected** | (a) and (b) are promises. (c), that the primary sends before it flushes, only describes the code. PostgreSQL sends only flushed log, and such a primary could not create a tail that no `main` disk has. It would cost one flush of latency, which nobody has measured. So the wait is safe, but the hang is a trade-off |
| 3: a rebooted node, an empty one, or one that is no voter | **Accepted** | (a), (c) and (d) are promises, and (b) is in the fault model. That only monitors reach etcd is the required design, and promise 5 is conditional on a monitor |
| 3: the standbys return after a freeze | **Accepted** | (e) is not among the five promises, but the commit rules give it to users. Dropping it only moves the wait to a reboot after the loss of a site, where it needs an operator and not just a monitor |

Proof 3 does not cover rebooted nodes under `storage.assume_no_rollback`, which denies premise (b). Nor does it show that a node that could read etcd would have to wait.

## The known issues that left the README

| Issue | Finding |
|---|---|
| Syncs of over 5 s on the volume of `state` delay a failover | **Not fixed,** as [its own file](../bugs/slow-state-probe-delays-fence.md) said. A new simulation shows it for both its seeds. Listed again |
| A recovered tail in one site | **Listed again;** see proof 2 |
| Standbys at `received`, and writes without a monitor | Partly fixed, and otherwise proven |
| The other nine, and the rest of the one on slow disks | Each has a fix and a test that demands it |

## Tests that a busy machine can fail

The causes of [two failures](changed-tests-silent-failures.md#changes-by-the-reviewer) follow from the code; their logs were gone. Both are legitimate failovers.

- **The main risk is older than this change.** Every cluster test runs with the detector of a slow primary, which has no switch. Any test that keeps a direct connection or compares epochs can meet it.
- `test_short_pause_causes_one_failover_with_the_default_timeout`, the black-box runs and the demo use 300 ms. They are unchanged: the longest [recorded stall](../decisions/failure-detection.md#fixed-or-adaptive) of a process at normal priority was 129 ms, at load averages of up to 145.
  Of them, only the first counts epochs exactly.
- The new tests of hung disks leave 7 s between their sleeps and the timeout of a save. The connector's tests have no upper limit under 30 s. No pinned random seed is left.

## Second review

This is a model-labelled review of `e2097e19` to `05cde306`, by another reviewer who wrote none of that code. It is by reading only: it built nothing and ran no test.
**It found no sequence that loses a write or gives a wrong answer within the assumptions.** It found one incomplete fix outside them, and two costs. All three are [leads](leads.md).

### The late fixes

| Change | Sequences that were tried | Verdict |
|---|---|---|
| The store's claim id | A store of 0.1.0 to 0.3.0 opens. It applies old frames, or only copies payloads. A backup is restored | Accepted. Those releases wrote version 1, which decodes with claim id 0, and 0 contradicts nothing. A restore keeps the epochs' claims. Stores of earlier development builds of 0.4.0 have version 2 without the field, and are not supported |
| The same | The store of the other history is ahead of the log | **Incomplete.** The store is rejected only after the log has been opened at its LSN, so the node can report log that it lacks. That needs an etcd that went backwards, and was worse before |
| `end_lsn` in the state | An old state file lacks it. It is stale after a truncation | Accepted. The first case behaves as before. The second moves a valid log aside, and the node knows of that loss |
| A new store for a blocked replay | The repair succeeds meanwhile. An older copy resumes. The frame is uncommitted or void. A full rebuild is requested | Accepted. The copy stops or takes a checkpoint beyond the frame, and is installed only if the flushed log and the history cover it |
| Rebuilds after a failed repair | A backup, or a source that may still repair | Accepted. Neither takes the shortcut |
| Fencing stalled standbys | The prediction passes for evidence. The primary only seems to have crashed | Accepted. It only starts a claim, and the quorum still needs real reports. A false crash can stop writes |
| `may_ack_unflushed` | The flag is cleared after the first report. The page's LSN is inherited, or is cut by a new epoch. A clean stop follows | Accepted. Reports pause during that save. An inherited LSN that the log has not reached makes the next start record a loss |
| Writes behind an undecided `SETTLE` or `RETURN` | A write joins after the first reply. The link ends. The command is in a transaction, or follows `BEFORE` | Accepted. Each write in flight names a refused predecessor. Such a transaction is not resent blindly, and an expiry is final |
| Whole frames, and the hand-off of small encrypted writes | An inline write overtakes the pool's. A partial write changes its thread | Accepted. Only thresholds changed, and an inline write needs an empty queue |
| The payload family's id, the SHA-256 context, the cache hints, and the removal of the standbys' hand-off | | Accepted |

### The proof and the known issue

| Claim | Verdict |
|---|---|
| [A recovered tail can arise in any program if `main1` stays away](../decisions/necessary-waits.md#proof-2) | **Accepted.** Its premises are promises: with the local standbys down, `dr1` and `dr2` meet the rule. That run destroys every disk that held the write. It says nothing about a `main1` that returns, which stays a known issue |
| [The slow state probe](../bugs/slow-state-probe-delays-fence.md) is no known issue any more | **Accepted.** The reported case, a crash, is fixed, and its test demands that with the same limit. For a silent primary, the monitor cannot tell slow volumes and a dead primary from hung volumes and a paused one, and a fence would stop writes that can resume. The storage manual states that wait, and such a standby is not healthy in the sense of promise 5. It is a documented choice, not a proof of necessity |

### What the first review left out

| Part | What was read | Result |
|---|---|---|
| Evidence of damaged disks | The changes to the log's scan, salt, spares, saved bound and void check, and `NodeStorage::open` | No finding. A marker cannot lower the bound below repaired frames, and an old release's spare is renamed before a salt exists |
| Flow control | `LagLimit` and `FlowControl` | No finding. No subtraction underflows, and the admitted rate is never below `guaranteed_rate` |
| Blocked paths | `DeliveryCheck`, and the recovery's routes and future holders | No finding. They choose among plans, and are no evidence |
| History queries | The statement, `AT`, `LOG.POSITION` and `LOG.READ UNTIL` | No finding. Each position is validated and awaited, and one committed version of the account bounds the rows |
| Parsing and encodings | `command.cpp`, `arguments.cpp`, `values.cpp`, and the history and reservation rows | No finding. The buffer of a transfer covers its largest outcome, and values of version 1 decode |

### Not read

The lookups; the relay selection around blocked paths, and the rest of the candidates' ranking; `FaultyRangeRepairer`, the segment writer and most of the copier; the TLS stream itself;
the ledger's reply formatting, change feed, key resolution and `LedgerCheck`; the write admission and thread scaling beyond their changed lines; the bench, the examples and the simulator's new oracle.

# Audit of reservations, controls, history and returns

This audit is model-labelled. Its author did not write the [design](../decisions/reservations-and-history.md), whose table lists the bugs, but did write three of the fixes.
All runs shared a machine with a load of 50 to 190 on 32 cores, so none of them measures speed.

## The model

`tests/unit/execution/ledger_model.cpp` was written from the manual and the requirements, before its author read the commands' logic.
It compares every reply, each entry of the feed, each history page, past accounts and `LOG.POSITION`. The real executor, reader and store run with an 8 KiB tail,
stale prefetches, the expiry job, clock steps, and failovers that lose a frame.

One rule was then changed to follow the code, because the manual was silent: `BEFORE` precedes the checks of a return, and a late or unreturnable return stores no accounts. The manual now says so.
The model found no wrong answer. Its first generator applied the log too often to catch the mutation `skip_unapplied_deadline`; half of the seeds now apply it rarely.

## Results

| Check | Result |
|---|---|
| Model, 5,000 seeds of 400 steps | Passed. It fails under `settle_after_deadline` and `skip_unapplied_deadline` |
| Simulator, 450 seeds, a third with reservations | Passed. It catches `settle_after_deadline` in seed 3 |
| Command fuzzer, with its seeded driver | Passed |
| Eight cluster tests in `tests/integration/ledger` | Passed: standbys, the gateway across a failover, roles, the feed, `audit`, `verify`, a rebuild, a restore, and payload expiry, in both payload storages |
| The existing tests of clients, the gateway, compatibility, backups and the documentation | 39 of 241 failed at first: from the abort, from the [new fields](changed-tests-ledger.md), from missing npm packages, and one for an unknown reason (see below). Eight load tests then timed out with five clusters on four cores, and passed unchanged one at a time |
| Black box, short run and gateway run, and three new mutated histories | Passed |
| Black box, seed 35, group `failures`, 106 s, 24 faults | 268 settlements, 1,314 expiries and no wrong answer. The harness crashed in its restore, on a missing argument, so the run failed `coverage` |
| Black box, seed 36, pauses of the primary and interrupted backups, 312 s, with the restore repaired | Passed: 1,966 settlements, and 10,223 reads of the restored cluster |
| `bench --workload reserve --deadline-ms 200` at 2,000/s across a paused primary | 17,999 settled and 2,001 expired. Every settlement was read back, and none was late by log time |

`test_node_keeps_a_link_whose_replies_exceed_its_memory` failed once, with an error in place of a 60 MiB reply. Its primary had stalled and been replaced. It passed in the second run. A [later audit](silent-failures.md#the-second-audit) found the probable cause.

## Review

| Question | Finding |
|---|---|
| The prefetcher's worker changes a request's keys. Does the I/O thread read them meanwhile? | No. It counts them before the prefetch and after the job. This was read, not run under ThreadSanitizer |
| Is any work unbounded? | A page reads at most 10,000 rows and two binary searches. A batch of expiries has 128. A new primary's first pass skips every tombstone that compaction has left, on a worker; that time is not measured |
| Can a prepared, sliced write settle late? | No. Only `SET` and `DEL` are sliced |

## Not tested

- The speed targets, a million expiries, and late settlements at 20,000/s. `benchmarks/clearing.py` measures them, and has run only at low rates.
- History, returns and blocks under random faults on real processes. The [later audit](silent-failures.md#the-second-audit) has one such run.
- The first bug's abort was not reproduced in the simulator, which calls `handle_tick` only since the fix.

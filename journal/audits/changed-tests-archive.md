# Changed tests: the archive, the site return, store checkpoints and upgrades

A model-labelled review by a reviewer who wrote none of these changes. It covers every existing test, oracle and fixture that changed between
d86af6ac and 8ae491a8, and `docs/guarantees.md`. The C++ tests were read, not run.

One replacement was weaker than its original, and is repaired. Three others cover less than before, as [listed below](#what-is-covered-less).

## Changed assertions, limits and workloads

| Test | Was the old test wrong? | Is the replacement as strict? |
|---|---|---|
| `test_log_is_copied_once_if_the_source_is_lost[before-checkpoint]` | Yes: issue 34 item 1 removed that step | Not at first: it no longer asserted that the fault hit the copy. Repaired |
| `test_copy_does_not_follow_the_expiring_end_of_the_log` | Yes, for the same reason. With the old workload, whose log exceeds `catch_up_rate`, the store's copy advanced by 3.6 MB of 20 MB in 33 s, so no backfill starts. The manual excludes such a rate | Not at first: nothing checked that recent segments come first. `test_old_payloads_are_copied_once_if_the_source_is_lost` now does, and `ExpiredPayloadsAreNotFetched` bounds the copied bytes |
| `SourceSelectorTest.OthersStreamTheLogOfTheRelayWithTheSmallestGap` | Yes: issue 34 item 1 | Yes; it has both cases |
| The simulator's `check_replicas` | Yes: issue 34 item 1 lets the loss of the complete site lose old payloads | Yes. A payload is excused only if the node lists it as missing, and a disk's replacement or reset destroyed its last copy. Convergence also requires every possible backfill |
| `test_failover_after_primary_and_received_standbys_crash_together` | Yes: promise 2 refuses a write before a remote standby has joined | Yes; the same timeout and assertions |
| `test_attestation_does_not_outweigh_a_rollback_that_the_boot_page_reveals` | Yes: `find_mismatch` reports a lost view before a lost log, and both are the boot page's evidence | Yes for the refusal to recover, which is unchanged |
| `test_frames_of_a_light_load_take_little_memory_on_the_primary` (huge pages disabled) | Yes, but huge pages were not the cause, as this review first inferred: see the row for 98235513 | Yes: the defect retained 4 KiB of heap for each frame, which does not depend on huge pages |
| `WriteAdmissionTest.ConnectionsThatAStallMadeDeepKeepMoreThanTheirUsualRate` | It tested a mechanism that burst credit replaced. No issue decided that; issue 33 only sets the overload target | Stricter for short stalls; see below |
| `RunLimitTest` | It tested a deleted class (issue 33 item 3) | Yes, through `Storage::write`. The limit is still 72 runs |
| `StorageModelTest.IngestionMakesEarlierBatchesDurableToo` | Yes: issue 33 item 3 makes a batch durable at a checkpoint | Yes; the crash image is still checked |
| `OldSnapshotsAndReopenedStoresAgreeWithTheModel` | No | Stricter: three checkpoint sizes, and point lookups |
| `'1.5s'` as an error, and the text "whole number" | Yes: issue 36 item 2 | Yes |
| `LogRepairTest.TakesOnlyFramesOfTheHistory` (99dd468b; a later model-labelled review, by reading) | Yes: since 7e77bdc5, LSN 40001 counts as damaged, because it is inside the damaged frame. The only caller passes the commit LSN, which is a minimum or maximum of frame ends | Yes: it checks both ends of the frame. A primary does not restart for committed frames, because damaged ranges are half-open. It cannot restart in a loop: the commit LSN is at least the applied LSN, and the scan at startup ends the log before later damage. A new primary's commit LSN starts at its epoch's start LSN, so inherited damage causes no restart |
| `test_frames_of_a_light_load_take_little_memory_on_the_primary` (98235513: baseline after 400 writes, not 100; a later model-labelled review, by reading) | Yes: in the author's six traces a new node grows by 5 MB in 200 writes, and then by about 500 bytes for each write. The old baseline counted part of the 5 MB, which gave 1,900 to 2,400 bytes against the limit of 3,000; none of these traces failed. **The early growth ends in every trace, but its source was not found, so no bound by design is shown.** It is not `src/store/checkpoint`: this load adds about one run of one page each second, and runs are merged above 32 | Yes for its defect: 4 KiB for each of 800 pauses still exceeds the unchanged limit, and 1,200 writes stay far below the frame cache's 131,072 frames. It was not run with the defect restored. Growth that ends within 400 writes is no longer checked |
| `test_gateway_faults_keep_every_promise` (98235513; the same review) | Yes: it gave `UNKNOWN` to the first confirmed `TRANSFER`, which in the failed run was in a transaction. `docs/gateway.md` allows that reply there, so the checker rightly accepted it | Yes: the checker must still reject `UNKNOWN` for a `TRANSFER` outside `MULTI`, and the test fails if there is none. The seed, the load and the check of the real history are unchanged |

## Changed set-up, with the same assertions

| Tests | Change | Verdict |
|---|---|---|
| Eight store tests, and `test_verify_compares_the_other_nodes_while_one_disk_hangs` | `flush()` or a small `max_replay_bytes` | Needed, because the data would not reach the disk otherwise |
| Two of `SiteReturnTest`, and one each of `DirectedPredictionTest` and `DegradedControlPlaneTest` | `allow_log_from_start` | They now test the fallback. The last two have new counterparts for the checkpoint, and `PayloadBackfillTest` covers the first two |
| `make_lagging_cluster`; two rebuild tests with `window_bytes = 64MiB` | The node has some log first; the log accompanies the checkpoint | Needed to reach the same path |
| `Cluster.verify_replicas`, the black box's `is_fully_redundant` | Wait for the backfill | The same state as before: a voter then had all payloads |
| The simulator's shutdown fault | A primary now asks for a handover | Issue 36 item 2. A reboot still stops it at once |
| `LiveStreamTest`, executor fixtures, the simulated file system, `disk_faults.cpp` | New interfaces, and `pwritev` | No check is lost |

## What is covered less

- **Stalls beyond the burst credit.** The new test stalls for 50 ms, and the credit covers about 0.5 s. For connections that do become deep, the old test required 1.3 times the usual rate after
  500 ms of doubled latency. The new one checks only the share at the moment they become deep.
- **A full disk with the default checkpoint size.** `FullDiskDeathTest` now writes a checkpoint for each batch, so it never fails a checkpoint that holds many batches.
- **The documented restore command.** `test_documented_restore_works_on_a_new_data_disk` replaces the manual's `--archive` and `--time` with `--from`, so it checks the ownership steps but not those options.

## The guarantees

| Change | Decided by |
|---|---|
| Promise 1: a returned site protects old payloads only once it has copied them | Issue 34 item 1 |
| A site with empty disks waits for the store, not the old payloads | Issue 34 item 1; this is stronger |
| With an archive, the locations hold the only copies of trimmed payloads, and a restore loses what the archive had not received | Issue 34 items 2 and 3 |

No promise was weakened without an issue.

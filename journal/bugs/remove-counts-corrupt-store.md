# `member remove` left a corrupt store as the only remote copy

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** dr2 waited for its reset with a damaged blob file, and `member remove dr1` succeeded. After the loss of `main`, a confirmed payload was unreadable.

**Cause.** `find_leaving_holder` counted every node that reported the log. A corrupt node reports its end, but has trimmed the part that only its store holds.

**Fix.** A node that reports `store_corruption` replaces no copy, in the check and again in the recovery. The corrupt node itself can leave, and so can a member that intact nodes replace.
`ready`, `available_count`, `cluster_healthy_remote_standbys` and `clause_margin` no longer count such a standby either.

A damaged log segment is the subject of [remove-counts-damaged-segment](remove-counts-damaged-segment.md).

**Cost.** Such a removal waits for the reset, or for a `member add`.

**Test.** `CorruptStoreTest` in the simulator, whose mutation is `count_corrupt_copy`; `ReportTest.StandbyWithACorruptStoreIsNotReady`.

# `member remove` left a damaged log segment as the only remote copy

**Found by** a model-labelled tester of the fixes to the operator's tools.

**Symptom.** dr2 was repairing its log, and `member remove dr1` succeeded. After the loss of `main`, 30 confirmed payloads were unreadable. `status` had said that a site loss loses nothing.

**Cause.** `find_leaving_holder` and `find_held_lsn` ignored `damaged_segment_count`, on purpose in the former: damage that no member can repair would have prevented every removal.

**Fix.** A node with a damaged log is no copy in either, unless the repair has failed on every reachable member and none has fewer damaged segments (`has_repairable_log_damage`).
So a member can still be retired when every copy is damaged. The damaged node itself can leave, and so can a member that intact nodes replace.

**Cost.** Such a removal waits for the repair, a rebuild or a `member add`. If every reachable copy is damaged, [a silent member stays](remove-gives-up-silent-intact-copy.md).

**Test.** `DamagedLogRemovalTest`; `ReportTest.DamagedLogIsNoCopyForASiteLoss`.

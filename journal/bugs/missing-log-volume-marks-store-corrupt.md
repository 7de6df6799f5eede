# A start without the log volume marked an intact store as corrupt

**Found by** a model-labelled tester of the fixes to copies and resets.

**Symptom.** Two nodes crashed during a flush of their stores, and started once with an empty `log/`. After the volumes were mounted, both intact stores stayed marked as corrupt.

**Cause.** The flush left a table file that `MANIFEST` does not list. [A start deletes it only if the log can reproduce it](damaged-manifest-deletes-store.md), and the failure of that check was saved in `store-corrupt`, although it depends on the log.

**Fix.** The node waits for a reset without saving that verdict. The failed open changes nothing, so each start repeats the check on the same store.

**Cost.** None.

**Test.** `test_start_without_the_log_volume_after_an_unfinished_flush_marks_no_store`.

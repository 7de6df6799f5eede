# A rebuild never copied a large last segment

**Found by** a model-labelled tester of storage.

**Symptom.** After `segment_bytes` was lowered from 64 to 8 MiB, an emptied site stalled with 53 MiB to go, and writes waited for it.

**Cause.** The copier left a holder's last segment until at most `final_log_bytes` were missing. That limit follows the receiver's own `segment_bytes`.

**Fix.** It leaves the last segment only if the missing part is within that limit.

**Cost.** Such a segment can arrive as several files.

**Tests.** `FailedSourceTest.RebuildCopiesALastSegmentThatExceedsItsFinalLog`.

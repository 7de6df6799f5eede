# A repair kept the bound of an unreadable segment after the read error has ended

**Who found it.** The `c1-segment` case of `test_hidden_log_with_the_only_copy_is_awaited`, which failed whenever the node's first repair write preceded its restart.

**How it showed.** Every host lost power. `c1` had the only copy of confirmed writes, and could not read its last segment. It fetched the older frames from its peers, and restarted without the fault. It then read all the confirmed writes from the side file, up to LSN 3675438. But its bound stayed at LSN 3678208, so the recovery waited for log that never existed. Nothing was lost.

**Cause.** A repair saves the bound before its first write, and the saved bound replaces all other evidence. The end marker in the side file is never read.

**Fix.** The marker is safe only if the node has flushed no frame beyond it since. So the saved bound [now records](../decisions/evidence-of-damaged-disks.md#the-saved-bound) how far the repair has flushed, and which segment would hold the marker.

**Tests.** `test_recovery_needs_no_attestation_when_the_read_error_of_a_replaced_segment_ends`, `FaultyRangeTest.MarkerOfAReplacedSegmentLowersTheBoundOnceItIsReadable` and `FaultyRangeTest.HiddenMarkerDoesNotBoundTheFramesThatARepairHasAdded`.

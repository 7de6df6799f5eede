# An object that is lost everywhere blocks the fill of a location

**Status.** Fixed in 0.5.0 (N1).

**Who found it.** It was a known limit of the archive. A model-labelled reviewer reproduced it: after the nodes had trimmed, it deleted the first object of one location, and emptied the other.

**How it showed.** The new location stayed at LSN 0, so nothing more could be trimmed, and `archive skip` was refused. Until the next write, the status said only `is being filled`.

A model-labelled tester then rolled back both locations, and separately the only one, past log that the nodes had trimmed. Neither location counted a later write, also after `archive stop` and `archive start`.
All three locations kept getting checkpoints, but a restore from two of them ended at the lost log. Backups worked.

**Cause.** The uploader rightly refuses to copy across a missing object, but a gap can be added only at the archive's head. `Coordinator::find_error` hides the error of a location whose lag is 0.

The simulator's seeds 1000027011833, 1000027012492, 1000027014360, 1000027015221 and 1000027016595 end in this state. Only one location had reached the head, a stop let the nodes trim, and that location was then emptied.

**Fix.** `archive skip` [works below the head](../decisions/archive-gaps.md). The status shows the error of any location that is behind the head.

**Test.** `ArchiveTest.OperatorSkipsAnOldObjectThatIsLostEverywhere`, `ArchiveTest.SkipAfterARollbackOfBothLocationsArchivesTheLogThatMembersStillHave` and `test_operator_can_skip_an_object_that_is_lost_everywhere`.

**Cost.** Such a gap needs feature level 2, for `ArchiveGap.end_chain`. A node keeps for ever whatever it still has of such a gap, and each checkpoint carries that.

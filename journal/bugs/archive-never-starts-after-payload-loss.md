# An archive never started after old payloads were lost

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester. The simulator's seeds 1000027011033, 1000027012616, 1000027013344 and 1000027015022 show the same loss in a running archive.

**How it showed.** `archive status` said `NOT STARTED` for ever, so the cluster had no backup of any kind.

**Cause.** The primary waited for its copy of the old log, also if no member had it. A checkpoint would have failed on the absent payloads too. In the seeds, the oracle was wrong: its operator never ran `archive skip` after a fault had destroyed the last copy.

**Fix.** The archive starts at once, and the log that no member has [becomes a gap](../decisions/archive-gaps.md). A checkpoint omits payloads that no reachable member and no earlier checkpoint has, and another is due when the uploader gets them.

**Test.** `ArchiveTest.ArchiveStartsAfterTheLossOfOldPayloads`, `ArchiveTest.OperatorSkipsUnarchivedLogThatNoMemberCanCopy` and `CheckpointTest.NodeThatLacksPayloadsTakesThemFromThePreviousCheckpoint`.

**Cost.** Release 0.4.0 cannot use a checkpoint that lacks payloads.

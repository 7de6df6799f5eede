# A node that had a damaged frame could not rebuild from a source with the same damage

- **Found by** a model-labelled tester of the fixes to rebuilds.
- **Showed** after a site loss had left every node with [a copy of one damaged frame](damaged-payload-blocks-writes.md). A node that later fell behind by more than `max_log_bytes` refused each checkpoint,
  and logged only "it has sent no checkpoint that includes LSN". Writes that needed it stayed stopped.
- **Cause.** The receiver refused any damaged frame below the end of its log, because its own copy could have an intact payload that the source's lacks. It did not compare the two.
- **Fix.** The manifest has a checksum of each damaged range. The receiver accepts a range for which it reads the same bytes from its own log, and so gives up nothing. It compares again at the end of the copy, in case it has repaired the frame.
  A refusal names the range, and a new checkpoint is requested after 5 s.
- **Cost.** One field in `CheckpointFile`. A receiver whose own bytes differ, are unreadable or are trimmed still refuses, because it may hold the last copy of a payload.
- **Tests.** `StandbyWithTheSameDamageCatchesUp` in the simulator. `StandbyKeepsItsOwnCopyOfADamagedFrame` catches the mutation `replace_own_damaged_frame`.

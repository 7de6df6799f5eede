# After `archive skip`, no later write can be restored

- **Found by** a model-labelled tester of the archive.
- **Showed** when one payload was damaged on all six nodes before it was archived, and the operator skipped it. Archiving resumed, and `archive status` exited with 0.
  But every checkpoint and every backup failed, so `restore` offered only the position before the gap. `doctor` warns once a checkpoint is overdue.
- **Cause.** A restore passes a gap only with a later checkpoint. That checkpoint carries the gap's segments that have payloads, and `CheckpointWriter::add_segment` fails at the damaged frame.
- **Fix.** A checkpoint, and a backup with `--allow-damaged-log`, [carries the damaged frames as they are](../decisions/lost-payloads.md).
- **Test.** `test_checkpoint_follows_a_skipped_frame`.

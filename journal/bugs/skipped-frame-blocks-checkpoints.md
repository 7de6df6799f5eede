# After `archive skip`, no later write can be restored

- **Found by** a model-labelled tester of the archive.
- **Showed** when one payload was damaged on all six nodes before it was archived, and the operator skipped it. Archiving resumed, and `archive status` exited with 0.
  But every checkpoint and every backup failed, so `restore` offered only the position before the gap. `doctor` warns once a checkpoint is overdue.
- **Cause.** A restore passes a gap only with a later checkpoint. That checkpoint carries the gap's segments that have payloads, and `CheckpointWriter::add_segment` fails at the damaged frame.
- **Fix.** Open. The manifest would have to list the lost payloads, and the restore and the restored node would have to accept their absence.
- **Test.** `test_checkpoint_follows_a_skipped_frame`, which is expected to fail.

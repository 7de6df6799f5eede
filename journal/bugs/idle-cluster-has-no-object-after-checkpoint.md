# In an idle cluster, no restore passes a gap

- **Found by** a model-labelled tester of the archive.
- **Showed** when nothing was written after `archive skip`. 25 s later, `archive status` exited with 0 and `doctor` accepted both checkpoints.
  But `restore` offered only the position before the gap, which lacked 128 confirmed transfers.
- **Cause.** A restore uses only a checkpoint at or below the archive's end. The checkpoint lay after the trim records that follow the last object, and only a client's write caused another object.
  Every test wrote once more before it restored.
- **Fix.** The primary ends an object after each new checkpoint, if the archive has a gap or starts after LSN 0.
- **Test.** `test_checkpoint_follows_a_skipped_frame`.

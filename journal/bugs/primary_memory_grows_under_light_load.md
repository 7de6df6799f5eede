# The primary's memory grew under a light load

**Who found it.** A model-labelled tester of the storage.

**How it showed.** At 50 transfers a second the primary gained 16 bytes for each byte of log, towards 1 GiB beyond `memory_bytes`.

**Cause.** After each pause in the writes, the primary built a frame of about 100 bytes in a new 4 KiB buffer, and the frame cache counted only the frame's bytes. Standbys gained
3 bytes for each byte, from the same accounting.

**Fix.** Those frames share one builder, and the cache also evicts flushed frames beyond a count of 131,072.

**Cost.** If frames average under 512 bytes, a standby that lags by more than that count reads from the disk sooner.

**Tests.** `test_frames_of_a_light_load_take_little_memory_on_the_primary` and `FrameCacheTest.BoundsTheCountOfFlushedFrames`.

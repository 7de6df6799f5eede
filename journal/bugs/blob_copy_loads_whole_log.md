# Copying sparse payloads to blob files loaded the whole log

**Who found it.** A model-labelled tester of the storage.

**How it showed.** After a change to `payload_storage = "blob"`, a node with 64 MiB of `memory_bytes` peaked at 1,086 MiB: its whole log, in which small payloads alternated with large values.

**Cause.** A batch was limited by its payload bytes only, and each payload kept its 4 MiB read buffer alive.

**Fix.** A batch also ends after four times as many bytes of log.

**Rejected.** Copying each payload out of its buffer bounds the memory, but not the time for which the applier holds its mutex.

**Cost.** Sparse payloads get smaller blob files: one for each 64 MiB of log.

**Test.** `PayloadCopyTest.OneBatchOfSparsePayloadsSpansLittleLog`.

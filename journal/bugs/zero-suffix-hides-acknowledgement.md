# A frame that ended with zeros was no evidence of a flush

**Who found it.** A model-labelled tester of [the fix for a zeroed marker](zeroed-marker-cuts-flushed-log.md).

**How it showed.** dr2 had a zeroed log sector and a zeroed write marker. The only frame that recorded its flush ended 3 bytes after a sector boundary.
dr2 cut the log as a torn write and was not suspect. dr1 was promoted without a confirmed transfer.

**Cause.** The search for such frames read only up to the last sector with a nonzero byte. An empty frame ends with the high bytes of an LSN, which are zeros, so it was read in part and skipped.

**Fix.** The search reads `kMaxFrameBytes` further, or to the end of the file.

**Cost.** A start after a torn write without a marker reads up to 32 MiB more.

**Test.** `DataEndTest.FrameWhoseLastSectorsHoldOnlyZerosRecordsTheFlush`.

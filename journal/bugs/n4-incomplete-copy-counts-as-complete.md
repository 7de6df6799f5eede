# A copied location that lacked an older object counted as complete

**Status.** Fixed in 0.5.0.

**Who found it.** It was a known limit (N4). A model-labelled tester reproduced it.

**How it showed.** A location was moved by a copy that omitted one object. The nodes later trimmed that log, and the status was healthy.

**Cause.** Nothing looked at a location at the time of a trim.

**Fix.** `TrimVerifier` [checks the objects before each trim](../decisions/archive-trim-evidence.md). A node that misses one reports it, and the primary has the location filled again.

**Test.** `ArchiveTest.OlderObjectThatALocationLacksIsUploadedAgainBeforeItsLogIsTrimmed`, with the mutation `trim_without_checking_objects`.

**Cost.** A trim comes about 1 s later. Each node makes two small reads for each object in each location. While a required location is down, no archived log is trimmed, also not `local_log_bytes` when the disk is nearly full.

# A hung archive directory blocks the reads that use it

**Status.** Open.

**Who found it.** It was a known limit of the archive. A model-labelled reviewer reproduced it, with FIFOs in place of one location's log objects.

**How it showed.** `TRANSFER.GET` of a trimmed payload got no reply within 8 s, although the other location had the object.

**Cause.** `DirectoryStore` makes plain system calls, which cannot be interrupted. Only requests to S3 have a timeout, so the reader never turns to the next location.

**Remedy.** Make the file system respond or fail. Commits continue meanwhile.

**Test.** `test_read_turns_from_a_hung_directory_to_the_other_location`, which is expected to fail.

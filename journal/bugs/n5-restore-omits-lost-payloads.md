# A restore reported no lost payload although no location had 64 of them

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled audit of 0.4.0; a model-labelled tester reproduced it.

**How it showed.** One log object before the checkpoint was missing everywhere. The restore succeeded with an empty
`lost_payload_ids`.

**Cause.** It trusted the trim record for all log before its checkpoint.

**Fix.** It reads the header of each older object that can hold an unexpired payload, and reports `lost_log` and the
ids. If the archive fails at that step, it keeps the restored data and says that the answer is unknown.

**Test.** `test_payloads_that_only_the_archive_has_or_that_it_has_lost_are_named`.

**Cost.** One small read for each such object, 64 at a time. Damaged content behind a valid header is still found only
by `archive verify`.

# The JavaScript consumer merged ids that are not UTF-8

**Who found it.** A model-labelled tester of the clients.

**How it showed.** Three accounts with 8-byte binary ids became one id, with one total of 0.

**Cause.** `runWithRetry` decoded every reply as UTF-8, which turns each invalid byte into U+FFFD.

**Fix.** `runWithRetry` keeps a string that is not UTF-8 as a `Buffer`, payloads and values included. The consumer's JSON file
stores the high bytes of such an id as lone surrogates, so UTF-8 ids keep their form. The Python examples already kept bytes.

**Cost.** A state file that already holds a merged id must be deleted.

**Tests.** `test_snapshot_and_follow`, which now has binary ids.

# `archive transfers --payloads` failed if the dictionary was sent in a gap

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** No later compressed payload could be listed, although a checkpoint had the dictionary.

**Cause.** The listing read a dictionary only from the record that set it.

**Fix.** If the archive lacks that record, it reads the row from the oldest later checkpoint. Storing dictionaries in
new objects would be cheaper, but would need a feature level, and would not help existing archives.

**Test.** `test_commands_agree_on_an_archive_that_starts_late`.

**Cost.** In that case the command downloads one store to a temporary directory.

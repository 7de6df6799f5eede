# `archive transfers --since` succeeded for a time that the archive did not reach

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** With archiving stopped, it listed 0 of 8 confirmed transfers and exited with 0.

**Cause.** Only `--until` was compared with the archive's end. A search by id also discarded the gaps that it had
passed.

**Fix.** Both bounds use one check. A search by id reports its gaps unless it has seen the transfer itself.

**Test.** `test_commands_agree_on_an_archive_that_starts_late`.

**Cost.** None.

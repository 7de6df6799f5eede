# `restore --dry-run` accepted a target that the restore refused

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled audit of 0.4.0; a model-labelled tester reproduced it.

**How it showed.** The preview of a position before the first checkpoint exited with 0. The manual's next steps stop the
cluster and move its data away.

**Cause.** Only the download of the checkpoint made that check.

**Fix.** Both take their base from the [restorable ranges](../decisions/restorable-ranges.md). A refusal names the
nearest restorable position on each side.

**Test.** `test_commands_agree_on_an_archive_that_starts_late`.

**Cost.** The preview reads the headers of the log objects since the checkpoint.

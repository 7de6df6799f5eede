# `archive transfers --since` reported missing log for a complete range

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** The range began inside the archive's first object. The command listed all of it, and exited with 1.

**Cause.** It reported all missing log before that object, even if the object began before the range.

**Fix.** Missing log counts only if the next frame is not older than the range.

**Test.** `test_commands_agree_on_an_archive_that_starts_late`.

**Cost.** None.

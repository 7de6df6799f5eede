# `archive status` passed before any location had worked

**Who found it.** It was a known issue, which a model-labelled tester reproduced on real processes.

**How it showed.** Both endpoints accepted connections and never answered. The command exited with 0 for 9 s.

**Cause.** Only an error or a lag of 10 s was a problem.

**Fix.** A location that holds no log is a problem.

**Test.** `ArchiveTest.LocationWithoutLogIsAProblem`.

**Cost.** The command fails for the first seconds of a new archive.

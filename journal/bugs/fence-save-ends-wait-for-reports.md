# A corrupt primary was elected again if its standbys needed over 1 s to save a fence

**Who found it.** A model-labelled tester of the core, in [an earlier fix](corrupt-primary-is-elected-again.md).

**How it showed.** Each disk call of the intact standbys took 400 ms. The switchover activated the corrupt primary again after 1 s, with no voters.

**Cause, fix and cost.** Those of [a primary that cannot commit](slow-fence-save-keeps-primary-that-cannot-commit.md).

**Failed attempts.** A limit of 2 s was too short: these standbys acknowledge at `received`, so they save twice, and reported after 2.4 s. With 6 s, the first two reports completed a commit set for the old primary, which was activated before the others arrived. The 0.5 s after each report now apply beyond the 2 s too.

**Test.** `CorruptCandidateTest.SwitchoverWaitsForTheReportsThatFollowALateCommitSet`.

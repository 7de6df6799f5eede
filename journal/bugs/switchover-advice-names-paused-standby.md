# `status` advised a switchover to a standby with paused replay

**Who found it.** A model-labelled tester of [that advice](store-repair-leaves-others-corrupt.md).

**How it showed.** Only main2 and main3 had intact stores, and the replay of main2 was paused. `status` advised `--to main2`, which was refused, although main3 would have worked.

**Cause.** The advice named the first intact member.

**Fix.** It prefers a member whose replay is neither paused nor stalled, then `preferred_site`, then `priority`. It does not compare replay lag: that refusal says to wait, and ends when the standby has caught up.

**Cost.** None.

**Test.** `ReportTest.StatusAdvisesASwitchoverIfTooFewStandbysOfACorruptPrimaryAreIntact`.

# `archive verify` always failed after the way back from a finalized upgrade

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** A record from the discarded part of the parent branch had a later feature level, and was reported as
damaged at each run.

**Cause.** The command demanded that this release can use every record of every ancestor. A restore uses only the
current branch's.

**Fix.** An ancestor's record or manifest of a later release is accepted.

**Test.** `VerificationTest.IgnoresALaterReleasesRecordOfAnAncestor`.

**Cost.** None.

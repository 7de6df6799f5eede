# After `archive skip` of lost objects, `verify` and `status` report no loss

**Status.** Open. No fix has been tried.

**Who found it.** A model-labelled tester, on a build of 0.5.0, with real processes.

**How it shows.** Both locations lost objects whose log the nodes had trimmed, and the operator ran `archive skip`. All
100 old payloads were unreadable, but `verify` passed, and `status` said `loses no confirmed write`. Before the skip,
both reported the loss. The bug comes from two fixes of 0.5.0 together: the skip below the archive's head, and the check
of trimmed log.

**Cause, inferred.** `list_archived_ranges` (`src/consensus/health/payload_copies.cpp`) subtracts every gap, also a lost
one, while the store's archived ranges still excuse those payloads in `PayloadVerifier`. So nothing checks them.

**Where else to look.** `status`, `can-stop` and `member remove` should not protect the last copy of whatever nodes
still have of such a gap. [A backup](backup-calls-skipped-payloads-archived.md) reports the gap wrongly too.

**Test.** [Its script](../../tests/reproductions/archive/verify-passes-after-skip-of-lost-objects.py), which
`test_open_bug` runs as an expected failure.

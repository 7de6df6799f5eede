# A forced promotion made the new primary discard its database

**Who found it.** A model-labelled tester of the request history reproduced it from a known issue.

**How it showed.** The only holder of the longest log died while the target, on a slow disk, copied from it. `promote` succeeded, the target moved its log and store
aside, and the cluster served nothing.

**Cause.** Two faults. The plan fell back to the target's last reported LSN, below what the target had already received. And any log beyond a forced epoch's start reset
the node, even if its store had applied none of it.

**Fix.** A forced recovery never falls back below an LSN that it has planned; see [the slow holder](promote-discards-slow-holder.md). A node resets only if its store
applied void log. Otherwise it restarts, copies the void segments to `void-log-<epoch>/`, and truncates.

**Rejected.** Truncating without the copy: the tail can hold confirmed transfers, which the reset had kept for reconciliation. Truncating without a restart: the tail
may be visible to readers already.

**Cost.** The copy needs disk space for the void segments, and the node does not start without it. An operator deletes the copy.

**Tests.** `ForcedCutTest`, `OperationTest.ForcedPromotionFailsIfItsHolderDiesAndSucceedsOnRepetition`, and
`test_survivor_truncates_the_unapplied_log_that_a_forced_promotion_voids`.

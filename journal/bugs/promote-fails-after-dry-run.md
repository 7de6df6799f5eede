# A forced promotion passed its dry run, fenced the primary and failed

**Who found it.** A model-labelled tester of the operator's commands.

**How it showed.** The sites' nodes were cut from each other, the monitors reached all, and `main` had the longest log. `promote --to dr1` made no progress.

**Cause.** A forced plan did not ask whether its target could fetch the log.

**Fix.** The plan fails unless a chain of connections leads from a holder to the target, and the target has no disk fault. The dry run and the command both refuse, before any fence.

**Rejected.** Falling back to the target's own log: a forced promotion gives up only what no running node holds.

**Cost.** None.

**Test.** `OperationTest.ForcedPromotionOfANodeThatCannotFetchIsRefusedBeforeTheFence`.

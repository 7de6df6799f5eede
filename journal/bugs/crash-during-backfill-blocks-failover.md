# Nodes that crashed while they lacked old payloads refused their intact stores

- **Found by** a model-labelled tester.
- **Showed.** Both nodes of a returning site were killed during a flush, and the other site was destroyed. Both showed `STORE CORRUPT`, and no node could become the primary.
- **Cause.** The crash left a blob file that `MANIFEST` did not list. `check_store_deletion` then required a segment for every payload, also for those in `log/missing-payloads`.
- **Fix.** It leaves out the listed ranges: no batch copies payloads to blob files while any are missing. A failed save of that list is now repeated, so that a stale list excuses no later gap.
- **Test.** `StoreDeletionCheckTest.AllowsOnlyWhatTheLogCanReproduce`.
- **Cost.** None.

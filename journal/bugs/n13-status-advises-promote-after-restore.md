# Right after a restore, `status` advised a forced promotion

**Who found it.** A model-labelled new reader of the manual, and then a tester of 0.4.0.

**How it showed.** `Next` named `promote --accept-data-loss`, and a moment later the cluster accepted writes by itself.

**Cause.** The monitor predicts reports only for nodes that have adopted its record. It took running nodes that had not done so yet for missing ones.

**Fix.** While a running member without a conflict or a disk fault is only joining, the reason names it, and the advice is to watch. The manual's warning is gone.

**Test.** `ForcedPromotionIsNotAdvisedWhileRunningNodesAreJoining`. The reproduction passed in 12 restores.

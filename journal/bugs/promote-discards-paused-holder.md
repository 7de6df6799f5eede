# A forced promotion gave up a holder that had paused for 3 s

**Who found it.** A model-labelled tester of the fixes to promotions.

**How it showed.** The dry run showed no loss. The holder then paused for 3 s, or was cut from the monitors only, and `promote` lost 200 confirmed transfers.

**Cause.** [The first fix](promote-discards-slow-holder.md) kept the log that the command's own check had seen, but that check took one second of silence towards one monitor for a node's loss.

**Fix.** Without a recovery quorum, the check fails while an unreachable node may be running: its host does not refuse connections, and some process has heard it within `failure_timeout`.

**Cost.** A forced promotion is refused for 5 s after a host goes silent, or after a survivor or the monitor starts while one is silent. A longer pause still looks like a loss, and the command reports it.

**Tests.** `OperationTest.ForcedPromotionIsRefusedIfTheHolderPausedBeforeTheCheck` and `ForcedPromotionIsRefusedIfOnlyTheTargetHearsTheHolder`.

# The simulator demanded fresh reads of a standby that had left the level `replayed`

**Who found it.** CI, with seed 1763, after the oracle had been tightened for [reads at `replayed`](at-replayed-clause-allows-stale-read.md).

**How it showed.** A standby with a paused replay served an old scan after a change of the rule.

**Cause.** The oracle was wrong. It counted the flushed acknowledgements of each epoch in which the node had been at `replayed`, also after the node had left that level. The manual makes that promise only for a standby that is at the level.

**Fix.** Flushed acknowledgements count while the node is at `replayed`. Replayed ones count for ever, as in 0.4.0, so the oracle is still stricter than that release's.

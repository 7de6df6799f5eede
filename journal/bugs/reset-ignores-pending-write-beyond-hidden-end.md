# A node reset while the primary could confirm a write beyond its hidden end

- **Found by** a model-labelled tester of the fixes to unopened nodes.
- **Showed.** dr1 acknowledged a write, and restarted with a flipped bit in its last segment or without its `log/` volume. It reset, the primary confirmed the write, and `main` was destroyed.
- **Cause.** The guard limited the pending writes by the node's upper bound, which [the bit had lowered](damaged-frame-lowers-upper-bound.md), or which was the store's position.
- **Fix.** A node without frames assumes that it has acknowledged all of the primary's log.
- **Cost.** Its reset waits for the primary's report or a later epoch.
- **Tests.** `ResetGuardTest.NodeWithoutFramesMayHaveAcknowledgedAllTheLogOfThePrimary`, and those of the upper bound.

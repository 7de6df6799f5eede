# A standby that was set to `replayed` returned an old value of a write that it had acknowledged

- **Found by** a model-labelled tester who followed the reviews' leads.
- **Showed** when `member set --ack replayed` followed a write that the standby had acknowledged while its replay was paused.
- **Cause.** Reads awaited the log of earlier processes, and the replayed log. Log that this process had acknowledged at a lower level was in neither.
- **Fix, cost and test** are those of [the bug with one clause](at-replayed-clause-allows-stale-read.md), because the bound does not depend on the level at which the log was acknowledged.

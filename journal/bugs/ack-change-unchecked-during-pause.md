# A higher acknowledgement level was not checked while its node was paused

**Who found it.** A model-labelled tester of the fixes to promotions.

**How it showed.** dr2 was down, dr1's replay was paused, and its process paused for 3 s. `member set dr1 --ack replayed` was accepted, and writes did not resume.

**Cause.** The comparison of commit sets assumed that a node returns at every level. `rule set '... AT replayed'` had the same gap.

**Fix.** The comparison is repeated with the nodes that are not ready limited to `flushed`, and to `received`: each of them alone, and all together. Other subsets are not enumerated.

**Cost.** While writes are stopped, the level of a missing node on which they could depend cannot be raised, except by `rule set --stop-writes`.

**Test.** `OperationTest.HigherLevelIsRefusedWhileItsNodeIsPaused`.

# `EXEC` aborted although its watched key was never written

**Who found it.** [The design](../decisions/tail.md) had accepted it; a model-labelled tester of the clients reproduced it.

**How it showed.** After another client deleted 1,000 other keys and wrote 64 MB, 21 of 100 transactions that watched an absent key returned nil.

**Cause.** A deleted key leaves no row. Once its deletion had left the tail, only one of 4,096 shared slots recorded it.

**Fix.** The last 65,536 deletions are kept by their 64-bit hash, and only older ones share the slots.

**Not built.** A registry of watched keys on the core thread would be exact, but `WATCH` would then have to pass through that thread, and hold its memory there.

**Cost.** Up to 3 MB, and a hash table update for each deletion. A `WATCH` that outlasts 65,536 deletions can still abort needlessly, which is the safe direction.

**Test.** `DatabaseTest.WatchIgnoresDeletionsOfOtherKeysAndNeverForgetsItsOwn`.

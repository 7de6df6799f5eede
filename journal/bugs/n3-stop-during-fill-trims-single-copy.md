# `archive stop` during a fill let the nodes delete payloads that one location held

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled review found it by reading (N3), and a model-labelled tester reproduced it. It is also the first half of the simulator's seeds 1000027011833, 1000027012492, 1000027014360, 1000027015221 and 1000027016595.

**How it showed.** A location was replaced, and the operator stopped archiving before it was filled. Every node deleted the payloads.

**Cause.** A stop lifts the hold, and the remaining ranges only say that the log was archived once.

**Fix.** Archived payloads need [present evidence](../decisions/archive-trim-evidence.md) also while archiving is stopped.

**Test.** `ArchiveTest.StopDuringAFillKeepsTheLogThatOneLocationHolds`.

**Cost.** After a stop, a node without access to the locations keeps the archived segments that it still has.

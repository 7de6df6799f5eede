# Zeros and a zeroed marker passed for a torn write

**Who found it.** A model-labelled tester of the fetch before a cut, as a variant of another script. It repeated in two of two runs.

**How it showed.** `main` was destroyed and dr1 was stale. dr2 had a damaged `MANIFEST`, a zeroed log block 200 kB before the end, and a zeroed write marker. `promote` succeeded, and 100 transfers that were intact on dr2 were absent.

**Cause.** That pattern also fits one write whose sectors reached the disk out of order, so the node reported the zeros as [the upper bound](../decisions/unopened-nodes.md) of its log.

**Fix.** A node whose data does not open reports no upper bound if data follows the invalid frame and no marker does. The first version was [too wide](torn-write-removes-upper-bound.md). A node whose store opens [had the same bug](zeroed-marker-cuts-flushed-log.md).

**Cost.** After a real torn write whose sectors reached the disk out of order, a node that also has a corrupt store or a bad sector can make a recovery wait.

**Test.** `DataEndTest.DataAfterZerosRemovesTheUpperBoundIfTheMarkerIsZeroedToo`.

# A damaged node waited for a verifier whose disk hung

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** A node whose store did not open waited without end for main2, although four other members were intact. The guard against resets introduced this.

**Cause.** `StoreAttestor` ignored `disk_fault`, and nothing watched a verification's progress.

**Fix.** A member is not intact while it has a disk fault, or its verification has read nothing for 10 s. The node then asks another.

**Cost.** A member with a full disk does not count as intact either.

**Tests.** `StoreAttestorTest.NodeIsNotIntactWhileItsVerificationMakesNoProgress`, `NodeThatMayLackDataIsNotIntact`.

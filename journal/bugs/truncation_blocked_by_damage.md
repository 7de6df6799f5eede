# Damage in applied log kept a node from dropping its void tail

**Found by** a model-labelled tester of the storage.

**Symptom.** The node stayed unregistered, and then exited at every start with "the log has no valid frame".

**Cause.** `Log::truncate` searched for the frame before the cut from the last known boundary, and met the damage. A repair needs peers, which a node
has only after the truncation.

**Fix.** The search only guards against a cut inside a frame, and the cut comes from the history. If damage hides the frame, the truncation proceeds,
and the damage is reported for repair.

**Rejected.** Indexing the applied LSN as a boundary leaves a cut at exactly that LSN, and damage after it.

**Cost.** That guard is off while the frame is unreadable.

**Test.** `DamageToleranceTest.TruncationPassesDamageBeforeTheCut`.

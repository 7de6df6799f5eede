# `LOG.READ BLOCK 0` returned an empty array at a switchover

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** A consumer that was blocked on the primary got an empty array. No record was skipped.

**Cause.** A demotion closes the connections, which ends each wait at once, and a wait for new records always ended with an empty page.

**Fix.** `BLOCK 0` then gets `REDIRECT`, or `TRYAGAIN` if the node knows no other primary. A wait with a timeout still ends with an empty array.

**Cost.** None.

**Test.** `ReadPathTest.LogReadWithoutATimeoutIsRedirectedByADemotion`.

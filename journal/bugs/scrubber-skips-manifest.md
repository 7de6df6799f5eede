# The scrubber did not verify `MANIFEST` on a quiet store

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** Twelve passes missed a flipped bit, and the next start discarded the store.

**Cause.** `MANIFEST` came after the last file, but verifying that file already completed the pass.

**Fix.** Each pass starts with it, and uses the [strict check](manifest-zeros-drop-flush.md).

**Cost.** `scrub_rate` does not pace this read.

**Test.** `test_scrubber_verifies_the_manifest_of_an_idle_store`.

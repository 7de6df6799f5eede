# One damaged frame made a rebuild delete all later payloads

- **Found by** a model-labelled tester.
- **Showed.** The last complete node started with one flipped bit, and was rebuilt from an incomplete member. 487 of its 499 intact payloads were then in no file.
- **Cause.** The rebuild kept only the verified log, which ends at the damage, and deleted the faulty range.
- **Fix.** `keep_old_log` keeps [whatever the copy lacks](../decisions/deletion-needs-evidence.md), the faulty range included. It also keeps the frames beyond the end of the copy, and the files that an earlier rebuild had kept.
- **Test.** `RebuildKeepsTheFramesOfTheFaultyRange` and the three tests after it in `RebuildDirectoryTest`.
- **Cost.** The handover reads the faulty range once.

# A rebuild whose source was destroyed waited for a damaged frame for ever

- **Found by** a model-labelled tester of the fixes to rebuilds.
- **Showed** as 130 s without writes. `dr2` had the store files of `main`'s checkpoint when `main` was destroyed, and `dr1` had a damaged frame in the log that `dr2` still lacked.
- **Cause.** A silent source was replaced only if a store file or some log had no holder, and `dr1` offered the whole log. Failures count only against a source that answers, so the node never asked for
  [damaged frames](damaged-payload-blocks-writes.md).
- **Fix.** Log that no holder has supplied intact for 5 s also makes the copy leave a silent source.
- **Failed attempts.** The first three versions of the test missed the state: the store was still incomplete, the frame had already arrived, or no rebuild was needed.
- **Cost.** The store files are copied again, from the new source.
- **Test.** `RebuildWhoseSourceIsLostCopiesADamagedFrame`, which catches the mutation `keep_lost_source`.

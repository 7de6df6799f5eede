# A start without the store volume cut the last log at an old damaged frame

**Found by** a model-labelled tester of the fixes to copies and resets.

**Symptom.** dr1 held the only log, with one flipped bit in applied log. It started once with an empty `store/`, and cut the log from 6 MB to 0.4 MB. With its volume mounted again, it never opened.

**Cause.** An empty store has applied nothing, so the log was scanned from its start, and the damage counted as the end of unapplied log. `Log::open` cut there before any guard was asked.

**Fix.** If the store is empty and `log/owner` exists but `store/owner` does not, damage fails the open of the log, which cuts nothing. The node waits for the reset guard.

**Rejected.** Waiting whenever the store is missing: replaying an intact log is the documented way out when every store is damaged.

**Cost.** A node with a new store volume and a damaged log now resets whole, after approval, instead of keeping the log before the damage. If no member is intact, it waits, and the way out is its volume or a backup.

**Test.** `NodeStorageTest.DamagedLogIsNotCutWhileTheStoreVolumeIsUnmounted`.

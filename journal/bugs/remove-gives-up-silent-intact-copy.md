# `member remove` gave up the only intact copy of a log segment

**Found by** a fixer as a lead, and shown by a model-labelled tester of the operator's tools.

**Symptom.** `dr1` was down with an intact disk, and one frame was damaged on every other node. `member remove dr1` succeeded, and the frame was never repaired.

**Cause.** The plan [disregards damage that no reachable member can repair](remove-counts-damaged-segment.md), so that it prevents no removal. That assumed that a silent member is destroyed.

**Fix.** `check_silent_removals` refuses to remove a silent member while every reachable log is damaged.

**Cost.** In that state, a destroyed member must first be started with an empty directory, or the damaged segments must be trimmed.

**Test.** `DamagedLogRemovalTest.SilentMemberStaysWhileEveryReachableLogIsDamaged`.

# A node whose store does not open ignores a member that was added later

**Open.** No fix was attempted.

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** dr2 was destroyed, and dr1 had a damaged `MANIFEST`. The operator added dr3, which became a current voter, and removed dr2. dr1 kept waiting, also after a restart, and
logged `"dr3" is not a peer of dr1`. No data is lost, but site `dr` has no spare until the operator empties dr1's data directory.

**Cause.** `ResetWaiter` takes its peers, members and rule from the saved record only. Since [the fix that keeps the only remote copy](bug-reset-discards-only-remote-copy.md),
it needs an answer from a member of that record outside `main`. By the code, it does not see a later `rule set` either.

**Proposed fix.** The waiting node adopts a newer record, in memory only, from the members that answer it.

**Test.** `test_unopened_node_resets_once_an_added_member_holds_the_log`, expected to fail.

# Of two remote nodes that do not open, the stale one can be kept

**Open.** No fix was attempted.

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** dr2 was down while 3,000 transfers were confirmed. Both remote nodes then started with a damaged `MANIFEST` and an intact log. dr1 reset, and dr2 kept its stale log.
Site `main` was lost during the rebuild, and the transfers remained only in dr1's `aside-*`, which no command reads back.

**Cause.** `ResetWaiter` reports no position, so `ResetGuard::find_missing_site_copy` counts any later unopened member as a retained copy: the order of the members decides.

**Proposed fix.** An unopened node reads the end of its log without changing it, and reports it. The node with the longest log is kept.

**Test.** `test_stale_one_of_two_unopened_remote_nodes_resets_first`, expected to fail.

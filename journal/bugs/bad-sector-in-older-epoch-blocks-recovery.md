# A bad sector in a frame of an earlier epoch blocked the recovery from a power loss

- **Found by** a model-labelled tester of the fixes to unopened nodes.
- **Showed.** After a switchover and a power loss, the old primary had the longest log and an unreadable sector in the earlier epoch. No node was promoted.
- **Cause.** It offered the end of its log only if its lower bound was in the saved epoch.
- **Fix.** It offers the log if its upper bound is. The receiver checks each frame's epoch against its history.
- **Cost.** None.
- **Tests.** `test_primary_with_a_bad_sector_supplies_the_log_beyond_it[first]`.

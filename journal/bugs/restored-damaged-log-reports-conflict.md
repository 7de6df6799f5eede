# A restored and damaged `log/` reported a false `LOG CONFLICT`

- **Found by** a model-labelled review, by reading.
- **Showed** in a unit test. `log/` is restored from before a failover, the store's applied LSN is a frame boundary of its void end, and an earlier frame is damaged.
- **Cause.** The scan that looks for void frames stopped at the damage. The void frames beyond the applied LSN then looked like committed log that the history drops.
- **Fix.** The first scan, from the applied LSN, already shows their epoch. If the node's record voids them, `drop_restored_void_log` truncates the log at the end of that epoch.
- **Failed attempt.** Truncating at the applied LSN, which need not be a frame boundary of the void log. An existing unit test showed that.
- **Cost.** None.
- **Test.** `VoidEndOfARestoredLogIsNoConflictIfEarlierLogIsDamaged`.

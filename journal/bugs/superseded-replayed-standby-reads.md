# A superseded `replayed` standby served stale reads without limit

- **Found by** a model-labelled tester of the fixes to reads.
- **Showed** in a review of the code and the manual; no script runs two processes under one name.
- **Cause.** A standby that is cut off cannot learn that a second process acknowledges under its name, and a stale standby kept serving reads.
- **Fix.** A stale `replayed` standby, or one whose core thread is blocked, redirects each read that a later commit could change.
- **Remains.** Reads can miss the second process's acknowledgements until the first is stale: `failure_timeout` plus 0.75 s, or its first tick after a longer pause.
  [No local rule closes that interval](replayed-standby-stale-after-restart.md#two-processes-under-one-name).
- **Cost.** Such a standby serves no `READONLY` or `AFTER` reads while it hears no primary. With `AT replayed` in the rule, that is every standby.
- **Tests.** `StaleStandbyAnswersOnlyReadsThatNoCommitCanChange`, `test_stale_replayed_standby_stops_serving_reads`.

# Tests that changed with the stale prefetches and flow control

| Old test | Why | Replacement |
|---|---|---|
| `FlowControlTest.AdmitsGuaranteedRateHoweverFarTheSpareLags`: exactly `guaranteed_rate` from 10 to 30 s | A spare that stays below `guaranteed_rate` for 10 s now counts as failed, and limits nothing | `AdmitsGuaranteedRateUntilASlowerSpareCountsAsFailed`: exactly that rate from 3 to 10 s, and the whole load afterwards |
| `SlicedWriteTest.RepeatsStalePrefetch` | A worker, not the core thread, now repeats the prefetch of more than 512 keys | The same assertion, after the fixture has run that worker |
| `test_delete_of_cold_values_commits_beside_other_key_writes`, an expected failure | The bug is fixed | The same test without the marker |

# Tests that the ledger's new commands changed

| Test | Why it failed | Replacement |
|---|---|---|
| `RecordTest.RejectsTruncatedChangesUnknownTagsAndOtherVersions` | Its unknown key space, 4, now exists | It uses 8, the first that is still unknown |
| `test_transfer_is_idempotent` | The map has `time` | It still compares the whole map. `time` must equal that of the transfer's entry in the feed |
| `test_compatibility.py`, five cases | An account's map has `reserved` | Each expected account gains `reserved 0`. An old transfer's map must still be exactly the old one, so it has no `time` |
| `test_replies_equal_those_of_the_primary` | Its two runs have different booking times | The value of `time` is left out of the comparison, and its presence is not. The script gains the new commands |
| `test_bench_refuses_a_ledger_with_real_accounts` | It did not fail | Its three earlier runs use three workloads, so that the guard meets accounts with a history |
| `BenchTest.RunsEveryWorkloadOnOneCluster` | It runs the two new workloads too | `history` has its own accounts, because `HISTORY` is part of an account's creation. `reserve` has no duplicates |
| `LogPositionTest`, `ReservationExpirerTest` | A tick's work now happens in the next run | They run the executor after the tick. No assertion changed |
| The black-box check and one third of the simulator's seeds | They did not fail | Their clients also reserve and settle, so a seed's events differ from before |
| The black-box check `rule_unmet` | In seed 98101 it flagged a `SETTLE` that repeated a decline which was confirmed before the interval. It knew only retries of transfers | A reservation's answers count from the id's first request, and a successful settlement from the first `SETTLE`. `test_rule_unmet.py` has four cases that must be flagged and four that must not |
| The black-box minimums for settled and expired reservations and late settlements | They did not fail, but depended on races | The minimums are unchanged. After the faults, each client repeats until it has three settlements and three late ones |

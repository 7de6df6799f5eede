# `verify` did not wait for a standby with a small lag

**Who found it.** A model-labelled tester of the backup tools.

**How it showed.** A standby lagged by 0.2 MB for 6 s, and `verify` failed after 2 s. With 12 MB of lag it waited, and passed.

**Cause.** It took any lag below 8 MiB to close within the nodes' hold of 2 s.

**Fix.** It also waits until every node has reached an LSN that was the highest within the last second.

**Cost.** With a standby that cannot catch up, `verify` fails after the documented 30 s, whatever the lag.

**Test.** `test_verify_waits_for_a_standby_that_lags_by_one_write`.

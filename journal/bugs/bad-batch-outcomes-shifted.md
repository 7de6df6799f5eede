# "Bad batch" paired replies with the wrong reversals

**Who found it.** A model-labelled tester of 0.4.0.

**How it showed.** After one slow reply, each line of `outcomes.txt` had the previous reversal's reply, and step 7 reversed one payment twice.

**Cause.** `paste` joined by line number, and `redis-cli --no-raw` prints an extra line after a reply that took 0.5 s.

**Fix.** One `redis-cli` runs for each reversal, and its whole output goes on that line. `--csv` alone would not do: a lost connection prints no line on standard output, which shifts the rest the other way. The cost is one connection for each reversal.

**Test.** `test_bad_batch_is_reversed_across_a_failover` runs the manual's commands while the primary is paused.

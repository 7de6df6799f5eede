# With `AT replayed` in one clause, standbys returned old values of writes that they had acknowledged

- **Found by** a model-labelled tester who followed the reviews' leads.
- **Showed** without a fault, under `ALL OF standbys AND ANY 1 OF remote AT replayed`: about 25 of 160 reads after a large `MSET` were stale.
- **Cause.** A read assumed that all acknowledged log was replayed. The first clause counted acknowledgements at `flushed`.
- **Fix.** On such a standby, the end of its log bounds a read. See [the decision](../decisions/standby-freshness.md).
- **Cost.** A read that arrives while the replay trails the log waits for that log's commit. With a paused replay it is redirected.
- **Test.** `test_standby_serves_no_old_value_of_a_write_that_it_acknowledged_as_flushed`. The simulator's oracle now counts flushed acknowledgements too.

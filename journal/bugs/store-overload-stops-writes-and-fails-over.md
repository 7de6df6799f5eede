# An overload of the stores stops writes and causes failovers

**Status.** Open. The script was not run again on 0.5.0, because it needs 12 idle cores. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** Every disk took 18 ms longer for each write, and four connections pipelined batches of 500 legs.
Bursts of 2 to 3 s alternated with 10 to 12 s without any commit, and a failover followed within 47 s in each of three
runs.

**Cause, inferred.** `CheckpointBuffer::add_batch` admits rows at full speed until a generation is full, and then blocks
until the previous one is written. `is_store_stalled` takes 5 s of that for a disk fault, although the checkpoint
advances. Some standby ends its checkpoint first, and then looks like a better primary. The stop grows with
`memory_bytes`.

**Where else to look.** `wait_for_merges` blocks the apply thread in the same way.

**Test.** [Its script](../../tests/reproductions/limits/store-overload-stops-writes-and-fails-over.py), which
`test_open_bug` runs as an expected failure.

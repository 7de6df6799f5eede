# Open: the first `POSITION` on a `replayed` standby misses a confirmed write after a read of another key

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it shows.** No fault is needed. `SET key` is confirmed with the acknowledgement of `dr1`, at `replayed`. A new connection to `dr1` sends `READONLY`, `GET other` and `POSITION`.
In two runs, 100 and 98 of 100 positions preceded the write, and `AFTER` with that position and `GET key` on `main3` returned the old value in 1 or 2 of 100 rounds. Without the `GET other`, none did.
[Commands](../docs/commands.md) describes this mechanism, but [Clients](../docs/clients.md#reads) promises that a connection's first `POSITION` waits for all such writes.

**Cause.** `Pipeline::finish_request` counts any plain read on a standby as a read of the latest state, but `Reader::read_keys` awaits only the writes of its own keys.
The fixes for [the first `POSITION`](bug-position-misses-replayed-write.md) and for [reconnections](bug-position-is-old-after-reconnect-and-log-read.md) leave this case.

**Elsewhere.** From reading the code: `MULTI`, `GET other`, `POSITION`, `EXEC`.

**Why it is open.** No fix was tried.

**Test.** `test_first_position_covers_a_replayed_write_after_a_read_of_another_key` in `tests/integration/test_open_operation_bugs.py` is expected to fail.

# The first `POSITION` on a `replayed` standby missed a confirmed write after a read of another key

- **Found by** a model-labelled tester of the fixes to reads and operations.
- **Showed** with no fault. `SET key` was confirmed with the acknowledgement of `dr1`, and a new connection to `dr1` sent `READONLY`, `GET other` and `POSITION`.
  98 to 100 of 100 positions preceded the write, and `AFTER` with that position returned the old value on `main3` in 1 or 2 of 100 rounds.
- **Cause.** Any plain read gave the connection a position of its own, but on such a standby a read awaits only the writes of its own keys.
  `MULTI`, `GET other`, `POSITION`, `EXEC` had the same fault.
- **Fix.** On a `replayed` standby, only a request that contains `POSITION` counts, and every such request awaits all that the standby has acknowledged.
- **Cost.** There, the first `POSITION`, and each read-only transaction that contains one, waits up to a round trip under load.
- **Tests.** `FirstPositionWaitsForAReplayedWriteAfterAReadOfAnotherKey` and `test_first_position_covers_a_replayed_write_after_a_read_of_another_key`.

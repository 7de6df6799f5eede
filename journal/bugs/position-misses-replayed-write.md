# `POSITION` on a `replayed` standby preceded a confirmed write

- **Found by** a model-labelled tester of the fixes to reads.
- **Showed** in 98 to 100 of 100 first `POSITION` commands, with no fault.
- **Cause.** A connection's first `POSITION` is a read of no keys, and a read awaited only the uncommitted writes of its own keys.
- **Fix.** A read of no keys awaits all that the standby has acknowledged, as a scan does. That includes `POSITION` alone in a `MULTI`.
- **Cost.** On such a standby it waits up to a round trip under load.
- **Test.** `FirstPositionWaitsForAReplayedWrite`.

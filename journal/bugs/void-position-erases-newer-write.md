# After a forced promotion, a read missed the write that was pipelined before it

**Who found it.** A model-labelled tester of the clients, on release 0.4.0.

**How it showed.** On a connection whose last position had been discarded, `SET key new` got `OK`, and the `READONLY`
`GET` behind it got nil.

**Cause.** The read had left with the void position. Its verdict cleared the connection's position, which the write had
raised meanwhile.

**Fix.** The verdict clears only the position that the attempt carried. If that was the newest, a barrier finds one that
covers the writes that survived. See the decision on [positions](../decisions/connection-positions.md).

**Test.** `VoidPositionDoesNotEraseThatOfAPipelinedWrite`.

**Cost.** None.

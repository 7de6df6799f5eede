# A timed-out write ran late because its reset was lost

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** Tasks of one JavaScript client each set an overdraft to 1000 and then to 0, while the primary paused and the link to it
was cut. Both writes were confirmed, and then the first attempts ran and restored 1000.

**Cause.** The examples relied on a TCP reset to discard a timed-out write. The node had received the writes, but never got the reset.

**Fix.** `CLIENT KILL ID` sets a flag of the named connections, which the executor checks before each write. So a write of theirs runs
before every write that follows the reply, or never. The check cannot be on the I/O thread, because the executor reorders connections.
The four examples learn each connection's id before its first command, and kill a closed connection before their next command to that node.
A user can kill only its own connections. Ids start at the time in microseconds, so an id from before a restart names no connection.

**Rejected.** Removing the reset: it is all that stops a retransmission after the program has ended. A token that the client chooses
saves no round trip, because its registration can arrive after the kill.

**Not covered.** A program that ends forgets its ids: see [proxy-runs-write-of-ended-program](proxy-runs-write-of-ended-program.md). The kill reaches only the node that the
client uses next; a deposed primary closes its connections itself.

**Cost.** A new subcommand. One more round trip for each new connection of redis-py and node-redis, and in redis-py another after a close.
The examples need a node of this version. The ioredis example overrides the private `_readyCheck`.

**Tests.** `test_write_of_a_closed_connection_does_not_follow_a_later_write`, `ClientKillTest` and
`SecureConnectionTest.ClientKillClosesOnlyConnectionsOfTheSameUser`.

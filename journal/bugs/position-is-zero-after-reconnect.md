# POSITION was 0-0 after a reconnection

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With a switchover between a confirmed `SET` and `POSITION`, ioredis got `0-0`, and `AFTER 0-0 GET` on a lagging
standby returned the old value.

**Cause.** A new connection's position was `0-0`, and clients reconnect silently.

**Fix.** Until a connection has logged a write or read something, `POSITION` is a read of no keys: linearizable on the primary,
and `REDIRECT` on a standby without `READONLY`. A retry does not count, because it returns an old position. This protects every
library.

**Rejected.** The node's position at the time of the accept is too old on a deposed primary. Making every `POSITION` a read would
end its meaning as the position of what the connection read.

**Cost.** Such a `POSITION` takes one round trip to the standbys, and can fail as a read does. The first `POSITION` in a new
connection's pipeline holds later writes back until the write before it is confirmed. A pool still needs `MULTI`.
[Reads of an older state](position-is-old-after-reconnect-and-log-read.md) no longer count.

**Tests.** `ReconnectionTest` in `node_test`.

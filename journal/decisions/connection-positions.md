# A connection never goes back in time

**Problem.** Several replies carried no position (`EXPIRED`, `UNKNOWN`, an empty page), and two reads were sent without
one (`TRANSFER.GET`, a first `POSITION` after `READONLY`). Seven reproductions showed a read that missed what its
connection had already learned.

**Invariant.** Every answer carries the position that it depends on, and every later read but a scan's later page
carries the newest of them. After `UNKNOWN`, that position is not known, so the next read first waits until the write is
decided.

## Waiting for an unknown write

| Option | Verdict |
|---|---|
| Send the next read to the primary | Rejected. A read barrier can complete before the record commits, and the write may still be in the old link's socket |
| A new kind of read that waits for the end of the log | Rejected. It needs a new frame, and its own ordering against fences |
| Send a write that changes nothing, `MULTI; CHECK -; EXEC`, and read from its position | Chosen. The executor already orders it behind the fences, and answers it only when every earlier record has committed. It needs only the role `read`, and works with nodes of level 1 |

The same barrier ends a closed session, which makes `CLIENT KILL` true, and finds a new position after a forced
promotion. Its position had to include the log that the epoch inherited; in 0.4.0 it covered only the epoch's own
records.

A direct connection knows the position of its unknown write, so its reads wait until that is committed or void.

## The end of the log

A plain `LOG.READ` through a gateway is documented as linearizable. A barrier before every page would limit a consumer
that catches up to one page for each round trip between the sites. A full page is the same in every later state, so only
a page that is not full waits. Direct connections are unchanged: they may read the log on any node, and the manual
bounds how stale that can be.

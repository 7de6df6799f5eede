# Log streams: the receiver subscribes

## Problem

Log moves between nodes in four situations: the live stream, a catch-up from a peer in the same site, a relay in the
remote site, and the copy to the candidate and the voters during a recovery. Each needs flow control, resumption after
a broken connection, and a proof that the bytes belong on the receiver's log.

## Options

1. The primary pushes and tracks a next index for each standby, as in Raft, with separate calls for peer fetches and
   recovery. Three mechanisms, and the sender has to find where the logs diverge.
2. The receiver subscribes to any node from the end of its own log, and grants a byte limit.

Chose 2, from the design alone; option 1 was not built. It works because one process writes all of an epoch and a node
truncates to the record's history first. So (epoch, LSN) identifies a frame and its whole prefix, and the receiver can
check a frame from anyone against its own history. The source needs no authority: a suspect node's log is as good as
any. The design fetches only committed log from peers; that restriction is unnecessary, and without it the relay is
the same code with another choice of source (`log_routing.cpp`).

The limit is the receiver's flushed LSN plus a window. That bounds the receiver's memory and the sender's socket queue
with one number, and pacing a catch-up is granting it more slowly. A paused standby stops granting, and costs the
primary nothing.

## Costs

- A new epoch takes one more one-way trip before frames flow, because the standby has to ask.
- A change of source wastes up to one window of frames in flight. The receiver accepts a frame that fits from any
  stream, so a restart on a slow link still makes progress.

## Control messages repeat state

Every control message describes its sender's current state and is repeated each heartbeat. There are no requests that
await replies, so no retry or deduplication code, and the simulator can drop, duplicate and delay any of them.

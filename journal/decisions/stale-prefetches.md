# Repeating a stale prefetch

**Decision:** a write whose prefetch a worker must repeat leaves the executor's queue, with the later writes of its connection. While the worker
reads, the core thread copies every new version of the write's keys. So one repetition suffices, no timeout applies, and no other connection waits.

## The problem

A prefetch is stale once the tail has evicted a write that is newer than it, because the executor can then no longer tell whether a key changed.
The repetition blocked the queue, which was the only reason that it could not become stale again. `max_queue_delay` then refused it after 0.5 s.
So a write that loaded for longer [failed at every attempt](../bugs/delete-of-large-values-stops-payments.md), and stopped all payments each time.

## Options

None was measured. They differ in what they guarantee.

| Option | Always completes | Delays others |
|---|---|---|
| Block the queue without a timeout | Yes | All, for the whole load |
| Leave the queue, and repeat until a prefetch is fresh | No: a load that outlasts the tail is always stale | No |
| Forbid eviction during the load | Yes | All, once the tail is full |
| Lock the write's keys during the load | Yes | Each write of those keys, so a hot account stops payments |
| Record which keys change, and load only those again | Not if many keep changing | No |
| Let the apply thread update the loaded set | Yes | No. But three threads then share the set |
| **Copy the new versions of its keys on the core thread** | Yes | One hash lookup for each written key and running repetition |

Tracking from the first prefetch would save the second load. It would also need a message to the core thread before every cold read, so only a repetition is tracked.

## Details that the proof needs

- An ordinary prefetch skips keys with an unapplied version, which the executor finds in the tail. Those can be evicted during a long load, so a tracked prefetch copies them.
- The worker starts only after the open frame is sealed, because it cannot read that frame, and the tracker has not seen its earlier records.
- The write resumes only when it can execute at once. If it waited behind a sliced write, it could become stale again.
- Sixteen small repetitions and one large one run at a time, which bounds the memory. A stale transfer therefore never waits for a large `DEL`.

## A second cause of the same symptom

A sliced `DEL` or `MSET` kept the time at which it had entered the queue. If its slices took over 0.5 s beside a heavy load, it got `BUSY` when they were done,
at every attempt. Each slice now renews that time. This was found by reading, and `SlicesMayTakeLongerThanMaxQueueDelay` reproduces it.

## What remains

The core thread still hashes the keys of a repeated write in one piece, and other key-value writes still wait for the slices of a large one.
Both depend only on the key count, which is limited, and not on the disk.

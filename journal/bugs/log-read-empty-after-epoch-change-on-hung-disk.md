# `LOG.READ` returned empty pages if an epoch started while the disk hung

- **Found by** a model-labelled tester of the fixes to reads.
- **Showed** as an empty page every second for 20 s, while writes were confirmed.
- **Cause.** The core thread blocks while it syncs the new epoch's state. Only that thread published that the node is stalled or stale,
  so the I/O threads kept the last healthy state.
- **Fix.** `CoreWatchdog` posts a probe to the core thread from the listener's thread. When one has waited for 2 s, the reader treats the node as
  stale, whatever blocks the thread, and blocked `LOG.READ` commands are woken.
- **Rejected.** A timestamp that the reader compares: it wakes no `BLOCK 0`, and counts a pause of the whole process.
- **Cost.** Ten handlers a second on the core thread. For those 2 s the page is still empty.
- **Test.** `StandbyWithABlockedCoreThreadReturnsNoEmptyLogPage`.

# One damaged frame stopped writes although no data was missing

**Found by** a model-labelled tester of histories and site loss.

**Symptom.** `main` was destroyed, and one bit had changed in old log that only `dr1` held. `dr2` requested that frame for ever, so writes never
resumed. If a lagging node was the chosen primary, the recovery never ended.

**Cause.** A node copied a checkpoint only if the log was trimmed. And that copy would have included the damaged segment, as part of `min_log_bytes`.

**Fix.** Once three repairs of a frame that its store has applied have failed, a node answers requests for the log up to that frame as trimmed. A receiver
that no other holder can serve then rebuilds. The checkpoint omits the segments up to the damaged one, unless they hold payloads. The holder decides,
because only it can tell an unreadable sector from an outage.

**Safety.** The rebuild is unchanged: its checkpoint is committed and beyond the node's log, and it is discarded if that log grows.

A segment that holds retained payloads needed [a second fix](damaged-payload-blocks-writes.md).

**Cost.** The rebuilt node has no log before the damage.

**Tests.** `damaged_log_test` in the simulator.

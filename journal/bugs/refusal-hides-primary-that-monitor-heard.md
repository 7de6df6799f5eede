# A reset connection hid a primary that another monitor had just heard

**Found by** a model-labelled tester of the core.

**Symptom.** A firewall reset the connections across a partition, and the primary's commit set paused for 3.9 s. `promote` succeeded although the command reached a monitor that had heard the primary 2 s earlier. The old primary then confirmed a transfer that was lost.

**Cause.** The active monitor took its own refused connection for the end of the process, and ignored what others had heard.

**Fix.** A refusal outweighs an observer only if that observer is refused or disconnected too. It also stops counting once any process hears the node over 1 s after it began (`PeerTable::is_stopped`).

**Cost.** `NodeView` has one more field. If a node dies just after a partition, the promotion waits for `failure_timeout`.

**Not covered.** A paused node whose connections to every observer were reset within the last `failure_timeout` looks like a dead one.

**Tests.** `ForcedPromotionTest.RefusedConnectionDoesNotOutweigh*`.

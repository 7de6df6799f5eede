# One client's slow archive read gave UNKNOWN to other clients' writes

**Who found it.** A model-labelled review suspected it, and a model-labelled tester reproduced it.

**How it showed.** After one read had waited 30 s for a slow location, 17 to 20 of 20 other connections got `UNKNOWN`,
without a failover.

**Cause.** Any request without a reply for `hold_timeout` made the gateway close its links to the node.

**Fix.** Only a write can make it abandon the primary. The node itself ends a late read after `hold_timeout`, and a
write whose reply waits for a payload after half of that. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `OnlyAWriteAbandonsThePrimary`, `RequestsThatWaitForAHungDiskAreAnswered`.

**Cost.** A transaction without ids whose payload takes that long gets `UNKNOWN`, although it has committed.

# LOG.READ BLOCK never returned from a standby with a hung disk

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A `READONLY` consumer got no reply for the 70 s observed.

**Cause.** A read with `BLOCK` was exempt from every limit of the gateway, and a read on a node's worker had none.

**Fix.** The node refuses a gateway's read whose worker is late: after 2 s for such a read on a standby, and otherwise
after `hold_timeout`. A first attempt, which left only a node that reports that it is not current, failed: with an idle
log, a node does not notice that its disk hangs. See the decision on [verdicts](../decisions/typed-verdicts.md).

**Test.** `test_consumer_leaves_a_standby_whose_disk_hangs`.

**Cost.** A refused read keeps its memory until its worker returns.

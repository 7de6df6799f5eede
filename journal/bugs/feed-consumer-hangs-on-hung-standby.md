# LOG.READ BLOCK never returned from a standby with a hung disk

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A `READONLY` consumer got no reply for the 70 s observed.

**Cause.** A read with `BLOCK` was exempt from every limit of the gateway.

**Fix.** It is exempt only on the primary, and on a node that reports that it is current. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `ReadsLeaveAStandbyThatAnswersOnlyPings`.

**Cost.** None.

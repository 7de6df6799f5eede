# LOG.POSITION said that a past time had not passed

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** Just after a switchover to a node that had been the primary before, `LOG.POSITION` of 100 ms ago got
`TRYAGAIN log time has not passed`.

**Cause.** The refusal compared the time with that of the node's last tick as the primary, however old that was.

**Fix.** A demotion forgets that time, and the reader adds the time since the tick, which also covers a pause and a
period without a quorum. See the decision on [verdicts](../decisions/typed-verdicts.md).

**Test.** `PublishedLogTimeAdvancesBetweenTicksAndEndsWithTheEpoch`.

**Cost.** None.

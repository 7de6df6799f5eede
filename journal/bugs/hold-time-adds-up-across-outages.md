# A gateway added up separate outages for a blocked consumer

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** `LOG.READ BLOCK 0` got `TRYAGAIN` after 12 s of a second outage, because the first had taken 18 s.

**Cause.** Only an answer reset the holding time.

**Fix.** So does an attempt that has blocked on a node for 2 s. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `SeparateOutagesDoNotAddUpForABlockedConsumer`.

**Cost.** None.

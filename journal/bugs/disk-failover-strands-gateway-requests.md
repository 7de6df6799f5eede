# A gateway left requests on a primary that was replaced for its hung disk

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** The cluster failed over in a second, but requests that needed the old primary's disk waited for 30 s
and then failed.

**Cause.** The old primary reported its demotion and answered pings, so the gateway kept its links until `hold_timeout`.

**Fix.** Once there is another primary, a node that leaves a request unanswered for 2 s loses its links, and the
requests are resent. See the decision on [verdicts](../decisions/typed-verdicts.md).

**Test.** `OnlyAWriteAbandonsThePrimary`.

**Cost.** The other reads in flight on that node are repeated.

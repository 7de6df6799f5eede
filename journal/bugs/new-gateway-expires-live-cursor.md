# A gateway that had just started could report a live cursor as expired

**Who found it.** A model-labelled review of the changed tests.

**How it showed.** By reading: the gateway's simulation passed only if it sent no scan page or log read before every
node had reported.

**Cause.** A node that had not reported yet did not count in the search for a cursor or a log.

**Fix.** A new member is awaited for 5 s, like a node that was lost. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `NewMemberMayHaveTheCursor`, and the gateway's simulation without that restriction.

**Cost.** In a gateway's first 5 s, a true error can be delayed while a node is down.

# Without a primary, a gateway asked only one standby

**Who found it.** A model-labelled tester of the clients, on release 0.4.0.

**How it showed.** In an outage, an `AFTER` read got `TRYAGAIN` after 30 s, although four of five standbys could answer
it.

**Cause.** After one standby's refusal, the read could go only to the primary.

**Fix.** While there is no primary, it goes to each readable node in turn. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `WithoutAPrimaryEachStandbyIsAsked`.

**Cost.** In an outage, a held read of that kind is sent to every standby in each round.

# A standby's NOAUTH closed a client that the primary accepts

**Who found it.** A model-labelled review suspected it, and a model-labelled tester reproduced it.

**How it showed.** During a password change and an outage of the archive, a `TRANSFER.GET` of an old payload got
`NOAUTH`, and the gateway closed the connection.

**Cause.** In the search for a node with the payload, any node's `NOAUTH` counted as the primary's.

**Fix.** Only the primary's `NOAUTH` is final. A standby's excludes that standby from the search. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `ReadThatNoNodeCanAnswerFailsAloneDespiteAStandbysOtherPassword`.

**Cost.** None.

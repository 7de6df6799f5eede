# A valid transaction made the primary close a gateway's links

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** 25 commands with 260,000 repeated options each counted as 13 MB, and were 52 MB as RESP. The client
got `UNKNOWN`.

**Cause.** The limit of a `MULTI` queue left out the framing of options, so the frame exceeded the link's limit.

**Fix.** A queued command counts at least its size as RESP, on a node and on a gateway. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `OptionsCountTowardsTheLimitWithTheirFraming`.

**Cost.** A node refuses that transaction too.

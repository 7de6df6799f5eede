# In front of a 0.4.0 primary, POSITION inside a late transaction was 0-0

**Who found it.** A model-labelled tester of that fix.

**How it showed.** `MULTI; BEFORE 1 SET ...; POSITION; EXEC` returned a position below the connection's own write.

**Cause.** The [fix for void positions](gateway-position-is-void-after-forced-promotion.md) stopped sending the
connection's position with writes. A node of level 1 needs it, because its `EXPIRED` has no position.

**Fix.** Writes carry it on links of level 1. See the decision on [positions](../decisions/connection-positions.md).

**Test.** `WriteForANodeOfLevel1CarriesTheConnectionsPosition`.

**Cost.** None.

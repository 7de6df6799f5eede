# A slow lookup hid the crash of the primary

**Who found it.** A model-labelled review of the code. It was not reproduced on the old code.

**How it showed.** With lookups of over 2 s, a crashed primary would be replaced only after `failure_timeout`.

**Cause.** A refusal counts only in an attempt that is younger than 2 s, and that age included the lookup. The connect also had to wait for the lookup.

**Fix.** The age starts after the lookup, and the connect uses the last addresses after 50 ms. See [the decision](../decisions/lookups-and-connects.md).

**Cost.** None.

**Tests.** `SlowLookupTest.CrashIsSeenAlthoughNameServersAreLostWithThePeer` and `RefusalCountsAfterSlowFirstLookup`.

# One failed path of a bonded link stopped all commits

**Who found it.** A model-labelled tester who modelled field failures.

**How it showed.** With every packet of half the TCP connections between the sites dropped, no session opened again, although single connections crossed the link.

**Cause.** A session needs 17 connections, and one timeout discarded the whole attempt. An attempt succeeded with a probability of 2^-17.

**Fix.** Once the first connection is ready, a flow whose TCP connect is still pending after a third of the step timeout (200 ms) is dialled again from a new source port.
The connections that succeeded stay. In three runs of the reproduction, the longest gap in confirmations was 0.2 to 0.6 s.

**Not built.** Replacing one flow of an open session. A silent flow still ends its session after 5.5 s, because both sides rely on a disconnect to learn of lost data.

**Cost.** On a link whose round trip exceeds 200 ms, the first one or two attempts fail, until the step timeout has doubled.

**Test.** `DialTimeoutTest.ConnectsAlthoughHalfOfTheSourcePortsAreDropped`.

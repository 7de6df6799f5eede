# An ordinary torn write removed the upper bound of an unopened log

**Who found it.** A model-labelled tester of [the fix for a zeroed marker](zeroed-marker-lowers-upper-bound.md), of which it was a regression.

**How it showed.** With one node in each site, a standby returned from a power loss with a torn frame whose payload had zero sectors, and with a damaged `MANIFEST` or a bad sector. Nothing was promoted.

**Cause.** The fix took any data after a zero sector for a later write, also within one frame.

**Fix.** Only data beyond the invalid frame counts. The first version [missed short frames in its last sector](zeroed-marker-hides-short-frames.md).

**Test.** `DataEndTest.UpperBoundExcludesATornFrameThatContainsZeros`.

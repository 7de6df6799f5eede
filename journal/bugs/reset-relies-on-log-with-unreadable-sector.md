# A complete remote log was reset for one with an unreadable sector in an earlier segment

- **Found by** a model-labelled tester of the fixes to unopened nodes.
- **Showed.** dr1 had a damaged `MANIFEST`, and reset in favour of dr2, which waited at a sector of its unapplied log. After the loss of `main`, the transfers from that sector on were absent.
- **Cause.** dr2 reported the end of its last segment as its lower bound.
- **Fix.** [The lower bound](../decisions/unopened-nodes.md) is always the end of a contiguous verification.
- **Cost.** An unopened node reads its unapplied log, or 1 GiB, before it opens its port.
- **Tests.** `DataEndTest.LowerBoundEndsAtAnUnreadableBlockBeforeTheLastSegment`, `DataEndTest.BoundsHoldAfterRandomDamage`.

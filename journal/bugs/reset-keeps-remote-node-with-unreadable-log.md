# A complete remote log was reset for a node that could read none of its segments

- **Found by** a model-labelled tester of the fixes to unopened nodes.
- **Showed.** Both `dr` nodes had stopped cleanly. dr1 had a damaged `MANIFEST`, and reset in favour of dr2. After the loss of `main`, no node could read the payloads.
- **Cause.** dr2's store had applied all its log, and an unreadable log counted as one that covers the store.
- **Fix.** A node that cannot verify its log up to the store's position reports a partial loss, so no node with a complete log resets for it.
- **Cost.** None. Segments before the one with that position are still not read.
- **Tests.** `DataEndTest.UnreadableAppliedLogIsAPartialLoss`.

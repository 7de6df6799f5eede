# Open: an unreadable block stops writes while the other remote node is down

- **Found by** a model-labelled tester of the fixes to resets. It is a regression of [the handling of read errors at a start](bug-brief-read-error-at-start-cuts-log.md).
- **Shows** when dr2 is down and dr1 restarts with an unreadable spare, or an unreadable sector in the unused or unapplied part of its last segment. `main` is intact, but writes wait for dr2 or [an operator](../docs/storage.md#an-unreadable-sector). Nothing is lost.
- **Cause.** Each unreadable block that recovery meets needs the approval of a whole reset, which includes an intact copy outside `main`.
- **Why it is open.** No fix was tried. The node cannot tell that the block holds no log: a power loss can undo the rename of a spare, and the block can hold a later write.
  Approving the cut without a remote copy would weaken that rule, and undoing the earlier fix would bring back a loss of data. A fix could let the node fetch the log from that block on before it cuts anything.
- **Test.** `test_node_with_an_unreadable_spare_rejoins` is expected to fail.

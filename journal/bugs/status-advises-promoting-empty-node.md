# `status` advised promoting an empty node

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** Every node had lost its disk, and the archive was intact. The advised promotion resumed writes on an empty ledger.

**Cause.** The advice took the longest log, even if it was empty.

**Fix.** If no reachable node has any log, the advice is a restore. For a survivor that is behind the archive, the advised dry run still counts the archived transactions that a promotion discards.

**Test.** `ReportTest.EmptyNodesAreRestoredAndNotPromoted`.

**Cost.** None.

# A node reset while the primary could still confirm a write with its acknowledgement

**Found by** a model-labelled tester of the fixes to resets. It broke [the bound of an unopened node](reset-trusts-lagging-verifier.md).

**Symptom.** The primary lost its links for 0.8 s, and only dr1 had acknowledged a transfer. dr1 restarted with a damaged `MANIFEST` and reset. The primary then confirmed the transfer, and the loss of `main` lost it.

**Cause.** The required position was the longest log of a recovery quorum that need not include the primary. A report fences nobody, so that bounds only past commits. The primary keeps a node's acknowledgements until its next process sends one.

**Fix.** Until an intact member is in a later epoch, the required position also includes the end of the node's own log, or the end of the primary's if it reports a lower one, in any condition.
If a read error hides the node's end, it needs the primary's report or a later epoch. The cut at an unreadable block uses the same bound.

**Rejected.** Always requiring the primary's report would make the reset wait for a failover, which may itself need this node.

**Cost.** Such a node waits until the others hold its unconfirmed log, or a new epoch starts.

**Remaining.** From the code, not reproduced: if a damaged frame in its last segment hides the end of the node's log without a read error, and the primary is not among the intact members, the bound can still be too low.

**Tests.** `ResetGuardTest.UnopenedNodeKeepsLogThatThePrimaryCanStillConfirm`, `ResetGuardTest.UnknownLogEndNeedsAReportOfThePrimaryOrALaterEpoch`.

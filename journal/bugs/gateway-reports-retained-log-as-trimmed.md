# A gateway returned TRIMMED for log that another node had

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** With one standby that had trimmed more than the primary, `LOG.POSITION` and a `READONLY` consumer got
`TRIMMED`.

**Cause.** `TRIMMED` had the verdict of an error that is the same on every node.

**Fix.** It has its own verdict. The gateway asks the primary and each current standby, and if all have trimmed that
log, returns the error of the one whose log continues first. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `MissingLogIsOnlyThisNodesVerdict`, `TrimmedComesFromTheNodeThatKeepsTheMostLog`, and the command `L` of the
gateway's simulation.

**Cost.** A true `TRIMMED` takes one request to each node, and up to 5 s just after a node was lost.

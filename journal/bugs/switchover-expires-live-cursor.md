# A switchover made a gateway report a live cursor as expired

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A scan through a gateway got `ERR cursor ... has expired` during a switchover. The same cursor worked
a second later.

**Cause.** At a new epoch a node briefly refused all reads, and the gateway took any refusal by a standby to mean that
it lacked the cursor.

**Fix.** Only the verdict `kUnknownCursor` excludes a node. A node also serves a scan's later pages while it awaits a
new epoch. See the decision on [verdicts](../decisions/typed-verdicts.md).

**Test.** `ScanContinuesWhileItsNodeAwaitsANewEpoch`, and the command `C` of the gateway's simulation.

**Cost.** None.

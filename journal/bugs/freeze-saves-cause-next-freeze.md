# The saves of one freeze caused the next freeze

**Who found it.** A model-labelled tester of the core.

**How it showed.** Each disk call of both `dr` nodes took 600 ms, and every write was confirmed. After one failover, or one pause of `dr`, the primary froze every 3.7 s and refused most writes without end.

**Cause.** A standby saves each amendment on its core thread, and sends nothing for those three disk calls. After 1.3 s of silence the primary froze, and it ended the freeze when the standby answered. Both amendments had to be saved, which caused the next silence.

**Fix.** After the end of a freeze that [began within 6 s of an earlier one's end](delayed-freeze-blocks-failover.md), the primary starts no new one if the rule could be met with the standbys that were usable then and have not acknowledged the end yet. Such a standby counts until it refuses connections, reports a disk fault or has been silent for 6 s. Commits and the end of a freeze follow the same rules as before.

**Not done.** Saving on another thread would remove the silence, but changes the order of every promise and its acknowledgement.

**Cost.** If `dr` returns and goes silent again before it has acknowledged the end of such a freeze, the next freeze starts after 6.3 s instead of 1.3 s. A crash of the primary in that time has no automatic failover. Writes are still refused during the saves that follow the first fault.

**Tests.** `SlowAmendmentSaveTest`, and the mutation `freeze_during_saves`.

# Open: a node that has a damaged frame cannot rebuild from a source with the same damage

- **Found by** a model-labelled tester of the fixes to rebuilds.
- **Shows** after a site loss has left every node with [a copy of one damaged frame](bug-damaged-payload-blocks-writes.md). A node that later falls behind by more than `max_log_bytes` refuses each checkpoint,
  and logs only "it has sent no checkpoint that includes LSN". Writes that need it stay stopped. Emptying its data directory ends the wait.
- **Cause.** `is_valid_manifest` refuses any damaged frame below the end of the receiver's log, because the receiver's copy could have an intact payload that the source's lacks. It does not compare the two.
- **Why it is open.** No fix was tried. The manifest could carry a checksum of each damaged range, and the receiver accept a range whose bytes equal its own. That read must not run on the core thread.
- **Test.** `StandbyWithTheSameDamageCatchesUp` in the simulator is skipped while it shows the wait.

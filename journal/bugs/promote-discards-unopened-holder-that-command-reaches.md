# A forced promotion gave up an unopened holder that only the command reached

**Found by** a fixer as a lead, and shown by a model-labelled tester of the operator's tools.

**Symptom.** The only holder could not open its store, and was cut from every monitor. `promote` gave up its log, although the node answered the command.

**Cause.** That answer was an error without an LSN, so the command knew the [end of unopened data](promote-discards-unopened-holder.md) only from monitors.

**Fix.** The error carries the node's `StoreReport`. The command asks each member, and forwards the upper bound of the end in `unreachable_nodes`.

**Cost.** One more call to each member, in parallel with the others. `NodeResponse` has one more field.

**Test.** `test_forced_promotion_keeps_the_log_of_a_node_whose_store_does_not_open`, after the cut from the monitors.

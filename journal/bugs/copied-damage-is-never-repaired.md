# A node forgot the damage that it had knowingly copied

- **Found by** a model-labelled tester of the fixes to rebuilds. [The copy of damaged frames](damaged-payload-blocks-writes.md) caused it; no release has it.
- **Showed** when `main` returned during such a rebuild. The source repaired itself, the receiver installed the damaged frame, and `status` showed no damage. After the source and `main` were destroyed, a payload was gone.
- **Cause.** The installation deleted the list of damaged ranges, and left them to the scrubber. The first test passed because it read the payload, which reports the damage.
- **Fix.** The `.damaged` files stay in `store/`. At each start the node reports the ranges that are still invalid for repair, and removes the other files.
- **Cost.** Those files, at most as large as the damage, stay until the first start after the repair.
- **Not changed.** Damage that a node found by itself is still forgotten at a restart, until a read or the scrubber finds it again.
- **Test.** `test_standby_catches_up_across_a_damaged_payload` restarts the receiver while nothing reads the frame.

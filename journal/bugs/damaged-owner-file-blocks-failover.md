# One flipped bit in `log/owner` blocked the failover after a site loss

**Found by** a model-labelled tester of the fixes to copies and resets.

**Symptom.** `main` was destroyed, and dr1 restarted with an intact log and store but a damaged `log/owner`. It became suspect, which ends only by catching up from a primary, so none was elected.

**Cause.** [The repair of owner files](unreadable-side-file-prevents-start.md) made the node suspect for any damage, in case the volume was another member's.

**Fix.** The node becomes suspect only where that doubt exists and matters:

| Damage | Suspect | Why |
|---|---|---|
| `store/owner` | No | Any member's store has only committed data, and the log must still cover it |
| `log/owner`, if `log/` is no mount point or link | No | It is on the disk of `state`, which names the node |
| `log/owner` differs from an intact `store/owner` in one byte | No | Another node's file differs in the name and in the 8-byte checksum |
| `log/second-owner` is intact and names the node | No | Every open makes it name the node, before that node acknowledges anything |
| Any other damage to `log/owner` on a volume of its own | Yes | Another member's log may lack what this node acknowledged |

**Cost.** One more small file, which an older directory gets at its first start. If both files on the volume are destroyed, nothing identifies the log, and a recovery that needs this node waits. A log that was moved by hand from another member's directory, and whose owner file is damaged too, is caught only by the checks for a shortened log.

**Tests.** `test_node_with_a_damaged_owner_file_is_not_suspect`, `NodeStorageTest.DamagedOwnerFileLeavesNoSuspicionUnlessTheLogMayBeAnotherNodes`.
`test_recovery_counts_a_log_volume_whose_owner_file_is_destroyed` covers the second file.

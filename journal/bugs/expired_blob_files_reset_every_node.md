# One backup reset every node once all blob payloads had expired

**Found by** a model-labelled tester of the storage.

**Symptom.** With `payload_storage = "blob"`, a retention and no recent payload, a backup, a rebuild or a scrub after a restart reported a missing
blob file. Each node moved its intact log and store aside, the backup turned to the next, and within seconds no node served an account.

## The false report

**Cause.** `MANIFEST` records no removal of a blob file. RocksDB drops those older than the oldest one that a table refers to. If no table refers
to any, RocksDB 7.8.3 (`VersionBuilder::SaveBlobFilesTo`) opens the family with every blob file that `MANIFEST` ever added.

**Fix.** `list_live_files` omits the blob files of such a family, for the scrubber, `verify` and the check of a copy. RocksDB's checkpoint would
still fail to link them, so opening such a store flushes one placeholder, which drops them. Nothing changes in the format, so the stores of 0.2.0 work.

A missing path during a checkpoint is now corruption only if the store needs that file. Changes of options no longer overlap a checkpoint,
since RocksDB could delete the `OPTIONS` file that it copies. That race was read in the source, and not reproduced.

## The cascade

**Cause.** Any verdict reset the node at once, although a verdict can be wrong, or the same on every replica.

| Option | Verdict |
|---|---|
| Reset if the members know of no damage | Identical damage is latent on the others, so the first nodes still reset |
| The primary grants resets | There may be none, and a node whose store does not open cannot follow it |
| Rebuild beside the old data | The node must stop acknowledging, so one wrong verdict on all nodes stops writes |
| Ask the members, and have one verify its store (chosen) | `ResetGuard` and `StoreAttestor` |

**Fix.** The node keeps its data and its role until the intact members are a recovery quorum, which covers the writes that it is still acknowledging,
and one of them has read its whole store. It reports itself as corrupt before it asks, so of two nodes that decide at once, at least one knows of the
other. If the rule needs the damaged nodes, they reset one at a time. A node whose data does not open asks the same question before it moves anything.
Only a forced promotion resets without asking. A corrupt primary waits 5 s before it yields: a store with a damaged `MANIFEST` works until its next open.

**Failed attempt.** A corrupt source refuses checkpoints and waits for the rebuilding node, which at first kept returning to that source for its
files. The copier's detection of a failing source ends that, after about 10 s.

**Cost.** A reset takes one read of a member's store longer, and needs reachable intact members; otherwise an operator acts. Two peer messages.
A node that cannot open its data is unreachable in `status` meanwhile.

**Tests.** `LiveFilesTest`, `ResetGuardTest`, `StoreAttestorTest`, and `tests/integration/storage/test_shared_damage.py` with the same damage on all six nodes.

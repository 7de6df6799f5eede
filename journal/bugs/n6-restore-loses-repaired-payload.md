# A restore lost a payload that the operator had put back

**Status.** Fixed in 0.5.0.

**Who found it.** It was a known limit (N6). A model-labelled tester reproduced it.

**How it showed.** A skipped frame was repaired on every node. A restore still took the checkpoint with the damaged frame.

**Cause.** Only time and gaps made a checkpoint due.

**Fix.** A checkpoint is also due if the uploader can read a frame that the newest one lacks or has damaged. A new checkpoint takes from the previous one each segment that the node lacks, or has damaged.

**Test.** `CheckpointTest.CheckpointCanBeImprovedOnceItsDamagedFrameIsRepaired`.

**Cost.** One checkpoint for each repair. The second part of N6, a frame whose copies are damaged in different bytes, belongs to the nodes' repair (N11).

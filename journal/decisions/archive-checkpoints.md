# A checkpoint is due when the location does not restore

**Problem.** The uploader inferred from a manifest's name that a location was restorable. That was false [after a skip](../bugs/no-checkpoint-after-skip.md), [without chunks](../bugs/emptied-location-keeps-checkpoint-without-chunks.md) and [after a fill](../bugs/filled-location-lacks-checkpoints.md). [One error](../bugs/transient-s3-error-restarts-checkpoint.md) restarted an upload.

**Invariants** (`CheckpointPlanner`, `checkpoint_writer.h`, `CheckpointUploader`).

- A checkpoint is due whenever no restore from the location alone would reach the next log object.
- A location gets each checkpoint of another one that makes an earlier time restorable.
- An upload continues after a failed request, and after a change of the uploader.

The planner has no rule of its own for what restores. It calls `RestorabilityScanner`, as a restore does, and the uploader reports the result to the primary. A checkpoint beyond the location's end is judged when the log reaches it, because concurrent uploads leave holes there for a moment.

| Question | Rejected | Chosen |
|---|---|---|
| How does an upload survive a change of the uploader? | The new uploader reuses the chunks: two nodes' table files share none. The primary keeps the uploader: a failing one must be replaced | The old uploader finishes. The trim record names it, so that the new one waits |
| Which checkpoints does a fill copy? | All: years of them, which only make old restores faster | The first usable one in each range between gaps |
| Which thread copies them? | The uploading one: a hung directory in a lost site would end the surviving site's checkpoints | A second one |
| What if the node lacks payloads of a gap? | Fail: after their loss, the cluster would never get a checkpoint. Always omit them: [a restore lost payloads that existed](../bugs/returned-site-checkpoint-lacks-payloads.md) | Take them from an earlier checkpoint. Omit them only if no reachable member has them. Another checkpoint is due when the uploader or its location has them |

The delay between uploads doubles, up to 10 minutes, until a scan finds a usable checkpoint. Otherwise a defect that every new checkpoint shares would fill the location.

# A node checks the objects before it trims

**Problem.** A trim record says that log was archived. The trim follows up to `local_log_bytes` later, which can be days. A rollback, an incomplete copy or a stop during a fill made the record false meanwhile ([N2](../bugs/n2-rollback-during-uploads-leaves-hole.md), [N3](../bugs/n3-stop-during-fill-trims-single-copy.md), [N4](../bugs/n4-incomplete-copy-counts-as-complete.md)).

**Invariant** (`TrimVerifier`). Log counts as verified only if this node has found its objects, within the last 10 s, in the locations that the rule requires, and under their logged ids. A slow check adds its own duration to that limit. An error verifies nothing.

| Option | Result |
|---|---|
| The uploader checks, and the primary logs a second hold | One check serves all nodes. But a node that was down, or kept log for a member, trims on an old record, which is the bug again. It also needs a new format |
| Each node compares the two listings | A name has only an object's end. An object that both locations lack, which is the worst case, would pass. With `--only-site` there is nothing to compare |
| Each node reads the whole objects | At 300 MB/s of log, six nodes would read 3.6 GB/s (calculated), half of it across the link |
| **Each node reads each object's header and last byte** | Chosen. At that rate, a node makes about 40 small requests a second to each location (calculated). It finds missing and truncated objects, but no flipped bit in a block, which `archive verify` finds |

A node that misses an object reports an earlier boundary, and the primary rewinds the location. So the existing fill repairs the hole.

The uploader does not sweep the objects of log that is trimmed already. A hole there would rewind the location by terabytes and stop all trims, whereas `archive verify` repairs it in place.

**Cost.** Every node needs access to every required location. During an outage of one, nothing is trimmed, even log that was archived before.

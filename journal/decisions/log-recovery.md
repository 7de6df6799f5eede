# Telling a torn write from damage

A node that calls damage a torn write silently loses acknowledged log and then votes. A node that calls a torn
write damage becomes suspect, and if a power loss does that to every node, the cluster cannot recover unattended.
Both errors matter. The decision table is in `docs/log-format.md`. The options below were weighed by reasoning;
only the chosen ones were built.

## Evidence of what was flushed

| Option | Verdict |
|---|---|
| Any valid frame after the invalid one means damage | Wrong: a power loss reorders the sectors of one write |
| Only a bounded window can be torn | Correct but coarse: at 80 MB/s, 2 MiB hides 26 ms of acknowledged log. Kept as a fallback |
| The flushed LSN in each frame | Impossible: frames are identical on all replicas |
| The flushed LSN in a separate file or header | A second write in every flush |
| A marker in the padding of the write's last block | Chosen. It needs an extra block only when fewer than 32 bytes are free |

The marker proves everything but the last write. For that one, a torn frame must contain a sector that is still
zero, so a frame whose sectors all hold data is damaged. This needs zeros after the log's end, which is why
truncation cuts the file and segments are not recycled. It also keeps stale frames from returning.

Padding each flush to a block boundary would avoid rewriting a partial block, but then an LSN would no longer map
to a file offset by subtraction, and payloads are read by LSN. We rely on atomic 512-byte sectors instead.

## Repair must not erase the evidence

Cutting a damaged log makes it look clean. A crash between the cut and the node's own record of being suspect
would hide the loss. So `open` first writes the file `data-loss`, and reports the loss until the node acknowledges it.

## No directory sync in a flush

A segment's name is its start LSN, which is unknown when the file is preallocated. Syncing the rename would add a
second sync to one flush in each segment. Instead the rename is left unsynced, and recovery reads the first frame
header of any spare. For the same reason a segment changes only between writes, never inside one.

## Restart time

Segment ranges come from file names alone: a segment ends where the next starts, and the one before a gap is
renamed to carry its end. Opening 20,000 segments reads under 16 KiB of file content in the unit test. The
directory listing still grows with the log, by one name for each 64 MiB.

## Finding the frame around an LSN

Searching backward for a frame header is unsafe, because a payload can contain a valid frame. The log walks forward
from a known boundary and remembers one for each 128 KiB, up to 8 GiB of log. The first lookup in an old segment
can therefore read all of it. A stored index would remove that cost and was not built.

## Does the test find bugs?

`PowerLossTest` runs 2,000 seeded schedules of eight process lifetimes each. It passed on its first run, so ten
guards were removed one at a time: six syncs, the cut of the file, the adoption of spares, the rule against
changing segments after a failed write, and the exclusion of old markers from a sector's data. It failed for each.

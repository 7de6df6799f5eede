# One copy for each site

## The problem

In [black-box seed 3712](../audits/promise-audit.md#failures), `main` returned with empty disks while `dr1` was the primary. Its four nodes each
copied the same 1.5 GB across the link, although one copy meets the rule, and writes resumed 43 s later. `status` called the nodes
stalled, because their logs did not grow, and advised starting them.

The primary chose a source in the standby's site only if that source was already current. A recovery had a relay, but only for the log.
A rebuild took whatever source the log stream had.

## Options

| Option | Verdict |
|---|---|
| The nodes of a site elect a relay among themselves | A second election, and they do not know whom commits wait for. Not built |
| Stream a checkpoint on while it arrives | The followers finish sooner, but take the relay's disk while commits wait for it, and a half-copied checkpoint must be served. Not built |
| Whoever already assigns sources chooses a relay | Chosen. `SourceSelector` is a pure function of a survey of the logs; the primary fills that from acknowledgements, and a monitor from fence reports |

Followers stream the relay's log as it arrives, because that needs no new mechanism. For a checkpoint they wait until the relay is current.

## When the relay is replaced

A relay is a single point of delay, and the reason why a node lags is often that it is slow.

| Design | Why not |
|---|---|
| Replace it only if it makes no progress | A relay behind a 1 MB/s path would hold up a site whose other node could finish in seconds |
| Let another node cross as well whenever the relay is slow | On a slow link every node ends up crossing, which is the original fault |
| Rotate whenever the relay is slow | On a slow link each node gets a part of its own checkpoint, and none finishes sooner |

So each candidate gets one trial of 10 s, and the role returns to an earlier one only if that was twice as fast. On a slow link this wastes
up to 10 s for each further node, and only if the copy needs over a minute anyway. The first two designs were rejected on paper.

Found while writing it:

- A rebuilt node restarts, and is unreachable for a moment. Another relay would start a second copy just as the first is done, so the role
  survives 3 s of absence. A copy that did start across the link changes to a source in the site unless it is half done.
- Fixed timeouts would discard hours of a 3 TB copy for a pause of 10 s, such as the source's flush before a pass. They grow to an eighth of
  the time spent, which bounds the wait by a fraction of the work that would be repeated.
- A source that answered "trimmed" counted as failing after 2 s, so a rebuilding node alternated between it and the primary. A retry
  could then cross the link for no reason. The rebuild's own progress decides that now.
- With `ANY 2 OF` three lagging standbys, none was awaited, because no single one met the rule or was indispensable. A standby is now
  awaited if it belongs to a minimal set that meets the rule.

## The wrong guess: that four copies were the bottleneck

With one copy, seed 3712 still failed: 32.3 s without a write, against 34.4 s on the previous commit. An earlier scenario of that seed
leaves the link at a round trip of 200 ms, and its bandwidth is not limited. Six requests of 2 MiB in flight gave 45 MB/s, however many
nodes copied. A copy across the link now keeps `window_bytes` in flight, as the log does, and starts with the largest files.
The unchanged seed then passed three times out of three, with gaps of 13 to 17 s.

## A bug that the relay introduced

In black-box seeds 9113 and 9102, a node began its rebuild up to 19 times in 92 s and finished only when the load stopped. Its source in the
site lagged for one heartbeat, so the site had no holder, the node was told to wait for a relay, and it abandoned its copy. Each restart
took a new checkpoint of a store that had moved on. The simulator missed it because its rebuilds take a second and its load is light.
A copy inside a site now continues until it stalls, and `site_return_test` has that case.

A model-labelled review found the opposite fault in the growing timeouts: after a long rebuild died, a node that needed only the log would
have waited an eighth of that time. The long timeout now applies only if every waiting node needs a checkpoint.

## Tests

`site_return_test` runs the real protocol in the simulator and counts what crosses the link: under 1.25 logs or 1.5 checkpoints for four
empty nodes. It also stalls and kills the relay. `test_rebuild.py` does the same with processes. In random seeds a node waits for a relay
about once in 23 runs.

## Open

A standby's lag includes log that is not committed yet. With `max_voter_lag` below `max_uncommitted_bytes`, an overload makes every standby
lag, and writes are refused (seeds 9115 and 9121, at 1 MiB). The defaults are 256 and 32 MiB. Measuring from the commit LSN would fix it.

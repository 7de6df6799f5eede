# Reports need evidence of each copy

## Problem

Five commands said whether data was safe, each from a part of the facts. `status` counted nodes but not the archive. `member remove` counted sites for the log's
end, but single copies for old payloads. `verify` skipped what a trim record called archived. Testers lost confirmed payloads after each of these said yes.

## Invariant

A site holds a range only on current evidence. `consensus::PayloadCopies` is the one place that decides it:

- A node holds its log, less the payloads that it has yet to copy, and less the archived log before its log's start.
- A location holds the objects up to its end in the primary's report, unless that report has an error for it, or another site has the same id.
- Without such a report from the last 10 s, any log before a node's start may be archived, and the answer is "unknown". `survives_site_loss` is then false.

A departure must not take a range's last copy. Under a rule that needs two sites, it must not take a site's last copy either, unless two other sites have one.
The operator can consent to less: with a rule that one site can meet, with `archive set-rule --only-site`, or by stopping the archive and removing its tables.

Log that the operator has given up (a retired archive, or objects left out by `archive skip`) is still absent from a node that has trimmed it. It raises an alarm, or
blocks a departure, only while a backfill can still copy it. A backfill ends when it has the log or no member does, so the alarm ends too.

## Options

| Option | Result |
|---|---|
| Refuse each departure while any member lacks payloads | Rejected. It would block removing the incomplete node itself, and for ever once payloads are lost |
| Let a silent node leave although its site lacks payloads | Rejected. It may only be down, and a removed node supplies nothing |
| Read the archive's state from the primary's current status in the monitor | Rejected by reading: the plan is repeated after the fence, which clears that status, so a removal would pause writes and then fail. `PeerTable` keeps the last one |
| Take "there is an archive" from the caller's file | Built first, and removed. The operator's file can differ from the nodes'. The nodes now report their tables |
| Only mention in `verify` that the archive is unchecked | Rejected. The runbooks use `verify` as their check of the data |
| List the objects in `status` | Rejected. Its cost grows with the archive, and monitors compute it for every scrape |
| Protect every remaining copy of log that was given up | Rejected by reading. Nodes trim at different LSNs and nothing copies the difference, so `AT RISK` and the refusals would never end |

## Limits

`status` does not notice that an old object was deleted from a location that otherwise works. `verify` and `archive verify` do.
A location whose uploads fail counts as no copy, although it may still be readable.
All trimmed log counts as payloads, because no heartbeat says which have expired or are also in blob files. So a location's outage can show `AT RISK` for log that no read needs.
Outside a backfill, nothing protects a node's copy of log that was given up. `member remove` of a silent node considers only the payloads that the stores require, and no archived log.

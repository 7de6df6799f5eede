# One function says what a location can restore

## Problem

Release 0.4.0 never computed whether an archive can be restored. The uploader remembered its last checkpoint, `archive
verify` checked the objects that it listed, and only the real restore found out. Testers built archives that passed
every check and restored nothing.

## Invariants

- `RestorabilityScanner::find_restorable_ranges` derives the restorable cuts from the location's present objects. A base
  is LSN 0, or a checkpoint of this history whose manifest is valid, whose chunks are listed and whose last frame is in
  an object. Its range ends at the first missing object.
- Each returned cut restores, unless the content of a listed object is damaged. `archive verify` reads all content, and
  passes its findings in.
- A failed request is an error, and never a missing or damaged object.
- A restore names every payload that it lacks.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How is a missing log object found? | Read each header, and cache it. A name has only the end LSN | Listing alone cannot show a hole. New names with both ends would need a feature level, and would not help old archives |
| How far back does it look? | From the newest checkpoint backwards, until a base has the cut | The whole archive each time is too slow for an uploader |
| Which earlier log does a checkpoint need? | The manifest states it in `required_log`, which old releases ignore. An old manifest may need any | Opening the checkpoint's store means downloading it |
| What if that log is missing? | The range carries `missing_log`. A restore prefers another base, or else succeeds and names the lost payloads | Refusing loses the whole ledger for a few payloads. A first draft had "uncertain" checkpoints, which a preview and a restore would have judged differently |
| When does `archive verify` copy a checkpoint? | If a location has no base in some contiguous log, or its first one is over 10 minutes younger than the other's | Equal ranges: each site takes its own checkpoints, so every healthy archive would be "repaired" |
| How are payloads named that only the archive holds? | By ranges of log | Ids: a backup would have to scan the whole store, and could list billions |
| Does a restore from a backup check the archive? | No. It keeps all log, and names what depends on the archive | The archive can be a hung mount of the lost site |

## Cost

A restore reads one header for each object that can hold an unexpired payload. With 64 requests at a time and 20 ms
each, a million objects take about 5 minutes (calculated).

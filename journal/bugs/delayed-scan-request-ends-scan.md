# A delayed scan request that reached the last page invalidated later cursors

- **Found by** a model-labelled tester of the fixes to reads.
- **Showed** as `ERR cursor ... has expired`, when a request with `COUNT 1000` ran after its repetition with `COUNT 10`.
- **Cause.** The last page dropped the scan with all its cursors, although nobody might read that reply.
- **Fix.** The last page only marks the scan as finished, and not if a cursor beyond it exists. A finished scan keeps its cursors until it is
  idle for 60 s or a new scan needs its space. So a lost last page can be repeated too.
- **Cost.** A scan of several pages holds its snapshot for up to 60 s longer, within the limits of 64 scans and 256 MiB.
- **Tests.** `DelayedRequestForTheLastPageLeavesCursorsValid`, `OnlyAFinishedScanYieldsItsSpaceAtOnce`.

# `LOG.READ` on a standby with a hung disk reported the end of the feed without end

- **Found by** a model-labelled tester of the core.
- **Showed** as 30 empty pages in 30 s at LSN 42 million, with 60 million confirmed.
- **Cause.** An empty page was refused only if the standby did not hear the primary. This one heard it, but could not advance.
- **Fix.** `ReadBounds` detects a visible LSN that has stayed below a known commit for 2 s, whatever stops it: a hung or full disk, a rebuild or a paused
  replay. `LOG.READ` at that end then gets `REDIRECT`, also one that is blocked.
- **Cost.** None. For those 2 s the page is still empty, as on any standby that lags.
- **Tests.** `IsStalledWhileItsReplayOrItsLogStopsShortOfACommit`, `StalledStandbyReturnsNoEmptyLogPage`, `test_standby_reads.py`.

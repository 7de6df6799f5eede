# The approval of a harmless cut also permitted a cut of the only remote copy

- **Found by** a model-labelled tester of the fixes to unopened nodes.
- **Showed.** dr2 was down. While dr1 waited at an unreadable spare, a sector of its unapplied log failed too, and it cut there. After the loss of `main`, confirmed transfers were absent.
- **Cause.** One approval held for every later block, although it depended on the log that was readable before the wait.
- **Fix.** The approval names the lowest LSN of the cut. Recovery checks that before it changes a segment, and otherwise starts again without an approval.
- **Cost.** A second wait of 10 s in that case.
- **Tests.** `test_approval_of_a_cut_does_not_cover_a_sector_that_fails_during_the_wait`.

# A node did not stop while its store waited for a merge

- **Found by** a model-labelled tester.
- **Showed.** A merge did not fit on the disk. The node was still running 30 s after SIGTERM.
- **Cause.** The apply thread waited for the merge without a limit, and the stop waited for that thread.
- **Fix.** On a node, that wait fails after 2 s with a message, and the thread repeats the write unless it is being stopped. A restart within the process takes the same path.
- **Test.** `WriteThatWaitsForAMergeWithoutSpaceTimesOutAndCanBeRepeated`.
- **Cost.** After a stop of more than 2 s, writes to the store resume up to 1 s later.

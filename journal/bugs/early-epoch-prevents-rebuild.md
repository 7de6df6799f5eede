# An empty node fetched the whole log if the epoch had begun in a short log

- **Found by** a model-labelled tester.
- **Showed.** After one early switchover, a destroyed site returned, and writes did not resume until it had fetched all payloads.
- **Cause.** Before the first heartbeat, the node knew only the start of the epoch. It fetched that short prefix, and was then no longer empty.
- **Fix.** An empty node fetches nothing until a heartbeat has named its process.
- **Test.** `EmptySiteIsRebuiltAlthoughTheEpochBeganInAShortLog`.
- **Cost.** An empty node waits for one heartbeat.

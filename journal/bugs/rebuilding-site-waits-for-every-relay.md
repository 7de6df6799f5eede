# Three rebuilding nodes of one site each waited through a turn as the relay

**Who found it.** The simulator, at seed 4319 (1 of 4,800), once a [model-labelled review](../audits/changed-tests.md) had restored its rate of full disks.

**How it showed.** All three nodes of a site held parts of one checkpoint, and each named another of them as its source. They copied nothing for 31 s after the last fault. The other sites went on confirming writes.

**Cause.** A node leaves a source that is being rebuilt after more than 10 s, and its turn as the relay ends after 10 s. The [earlier fix](rebuilding-nodes-wait-for-each-other.md) let it leave in its second turn,
so the wait grew by 10 s for each node of the site.

**Fix.** `HolderSet` also counts the time for which such a source delivers nothing during the other nodes' turns. A new relay then leaves it at once. In that seed, the wait is 11 s.

**Cost.** A new relay can take a new checkpoint although its former relay was only slow, if that has completed no store file for the whole timeout.

**Tests.** `AlternatingRelayTest.LeavesItInTheFirstTurnAsTheRelay`, and `simulator_seed_4319`. It was not reproduced on real processes.

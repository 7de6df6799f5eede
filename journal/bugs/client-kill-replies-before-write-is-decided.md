# A gateway answered CLIENT KILL before the killed connection's write was decided

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** During a cut between the sites, `CLIENT KILL` replied after 9.9 s. The killed connection's `SET` took
effect after the heal.

**Cause.** A closed session ended as soon as its attempts had any verdict, even one that says that the write is logged
and unconfirmed.

**Fix.** A discarded queue with an undecided write sends a barrier, and lasts until the primary has answered it. See the
decision on [positions](../decisions/connection-positions.md).

**Test.** `DiscardedQueueLastsUntilItsUnconfirmedWriteIsDecided`.

**Cost.** Such a session keeps its memory until the cluster accepts writes again. If that takes longer than
`hold_timeout`, the connection that sent `CLIENT KILL` is closed without a reply.

# A link that kept stalling prevented the replacement of a live primary

**Who found it.** A model-labelled tester of the core.

**How it showed.** The link to `dr`, or its only running node, stalled for 700 ms in every 1.4 s, and writes succeeded. Then the primary's disk hung. No write was confirmed in 60 s.
In the simulator, a primary with a full disk or without its links to `dr` stayed too.

**Cause.** Another node had to be able to commit for 1.5 s without interruption, so that a cut which heals node by node causes no failover. No node can commit during a silence of over 0.5 s,
so each stall restarted that timer.

**Fix.** `FailureDetector` adds up the periods in which another node could commit. The sum is discarded once the primary commits, or has a commit set and is the best candidate again.

**Options that lost.** A sum that only a commit discards replaced a primary whose link kept failing and healing unevenly, in 3 of 3 simulator seeds. By reasoning, an exception for disk faults would leave the primary that is cut off.

**Cost.** If another node could commit earlier in the same outage, a cut that then heals for all nodes has less than 1.5 s to do so before a failover.

**Other timers.** A simulator sweep combined five failures (hung disk, cut, silent and slow primary, site loss) with recurring stalls of one monitor, all monitors, a standby, the link between the sites and
the monitors' links, from 600 ms in 1.4 s to 2.5 s in 3.5 s. Every needed recovery ran, `site_loss_rule` never started before 10 s, and the stalls alone caused no claim. One timer still restarts: a primary that replaced a slow one counts as
healthy only after 4 s without interruption. Until then, a second replacement for slowness alone waits for the longer backoff.

**Tests.** The simulator's `RecurringStallTest`, which the mutations `restart_improvement_timer` and `keep_refuted_improvement` fail.

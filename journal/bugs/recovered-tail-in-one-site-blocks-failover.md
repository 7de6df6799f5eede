# No failover after the only site that holds a recovered tail is lost

**Who found it.** A model-labelled tester of request histories, in a random run with power losses.

**How it showed.** `main` lost power under load, and `dr` had flushed a frame that no `main` node had. `dr` was promoted, and confirmed nothing. It then lost its disks, and all
nodes started. The four `main` nodes held every confirmed write, but none was promoted: "the longest reachable log ends at LSN 21392, but LSN 21551 is committed".

**Cause.** `Planner::is_log_protected` makes a tail final once a node outside the old primary's site has it. The primary sends a frame before it flushes it, so that site can lack it.

**The wait is necessary.** With `main` silent, `dr` sees the same in two executions: in one, `main1` and `main2` flushed the frame too and the client got success; in the other they did not.
Promises 1 and 2 require `dr` to serve the frame's transfers in the first, so it serves them in both. A read has then shown a transfer as committed that only `dr` holds.
To promote `main` without it would give that transfer two outcomes, so only the operator can decide that, with `promote --accept-data-loss`.

**Rejected.** Hiding the tail until a second site holds it: after a real loss of `main`, confirmed transfers would be unreadable until new hosts exist. Flushing on the primary before it sends:
`main` would then hold every frame that `dr` does, unless `main1` is the node that stays away, but each commit would wait for two flushes in a row.

**Outcome: open.** [A proof](../decisions/necessary-waits.md#a-recovered-tail-in-one-site) shows that the wait is needed once such a tail exists, but [not that the tail must be able to arise](../audits/silent-failures-review.md#the-proofs).
If `main1` stays away, it can arise in any program. The open case is that `main1` returns without a frame that it had sent; the same page estimates what its fix would cost.
`test_recovered_tail_of_a_lost_site_is_given_up_only_by_the_advised_promotion` checks the wait and its remedy, and is expected to fail at its last assertion.

**Review.** A model-labelled review, by reading, agrees only for this design. A flush on the primary before it sends would fix the reproduction, at a cost in latency. That was not tried.

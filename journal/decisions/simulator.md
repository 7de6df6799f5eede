# Simulator: check what could be lost, not only what was

## Problem

The real monitors are careful: they probe first, wait for prompt reports and remember commit LSNs. So a removed guard
rarely leads all the way to a client that misses a confirmed transfer, and a simulator that waits for that would pass
nearly everything.

## What was tried

The measure is how many seeds it takes to catch a removed guard.

1. **Invariants on hidden state.** The oracle reads each node's storage after every step, and checks that etcd's voters
   have really held what is confirmed, that a node that is not suspect still holds what it acknowledged, and that no
   node acknowledges an epoch after reporting to a later fence. This caught 15 of 18 mutations within 128 seeds, 11 of
   them within 25.
2. **Wrong guess: any failure counts.** Two of those 15, `majority_gate` and `rank_by_raw_length`, were caught only
   because the cluster got stuck. That says nothing about the safety checks, so a mutation run now skips the progress
   check.
3. **Check the confirmable LSN.** An activation must also cover what the old primary could still confirm from
   acknowledgements in flight. With that, `majority_gate` failed at seed 17 and `rank_by_raw_length` at seed 136.
   `unversioned_voter_change` and `unchecked_barrier_grant` fail about once in 900 and 1,800 seeds.
4. **The stricter check had a false alarm**, 4 times in 90,000 seeds. A restarted primary reported its short log, fetched
   a longer one for the recovery, and the oracle took that for log which the epoch's primary had flushed. It now counts
   only what the primary's own process flushed.
5. **Aimed faults.** `keep_stale_intact_flag` survived 8,000 seeds: it needs a node to lose its disk between its report
   and the activation, a window of milliseconds. Wiping nodes right after they report was not enough: 6,000 more seeds
   missed it, because the monitors' memory of commit LSNs hides most of the damage.
6. **Check the quorum itself.** Every commit set must contain a node that sent a report, while not suspect, whose log the
   new epoch keeps whole. With that, and a faster restart of the wiped node, the last mutation fails at seeds 407 and 504.

Mutations are text replacements in a copy of one source file, linked in place of the original. Preprocessor switches
were the alternative; they would put 19 unsafe branches into the files that a reviewer must trust. A replacement whose
text no longer matches fails the build.

Each seed runs in a forked child, so a failed check in the product aborts as it would in production and still names its
seed. A seed takes about 0.12 core-seconds for about 30,000 steps, 57 faults and 8 activations.

## What it found

No violation of safety in the product so far, and three of progress. The first 90,000 seeds found one: see the site-loss
rule in `recovery.md`. The next 300,000 found two more, in 3 seeds:

1. **A commit set of suspects (2 seeds).** A recovery may make a suspect node a voter or the primary once it holds the
   chosen log. If the primary then restarts before those nodes are cleared, no report counts, and the cluster waits for a
   forced promotion although nothing was lost. Ranking suspects last had made this rare, not impossible.
   - Keeping suspects out of the voters fails when they are the only nodes that can meet the rule.
   - Clearing a suspect at activation needs it to learn of the activation, which is the step that a crash interrupts.
   - Chosen: date the suspicion. A loss precedes the start, so it can concern only epochs up to the one that the
     registration reads from etcd. The node saves the next epoch number, and its reports count from that epoch on. Any
     new suspicion erases the number. Older log is still guarded by the start LSN in step 5. The mutation
     `trust_suspect_early`, which is off by one epoch, loses a write at seed 157.
2. **A checkpoint without a log (1 seed).** A node trimmed its log, then dropped a void tail that began exactly at the
   first retained byte. Its one segment was empty, the checkpoint omitted it, and each receiver found that its log ended
   at 0, reset itself and copied again, for ever. My first guess was a flipped bit that the simulated copy does not
   verify; the trace showed that the flip had not happened. The real checkpoint code had the same fault.

After those fixes, seeds 3,000,000 to 4,007,999 passed on 41b6be3, and seeds 1 to 1,008,000 on bc415bf. The simulator did
not find the slow failover on a congested link (`recovery.md`), because it checks progress only after the faults end.

On e8e0b69, seeds 1 to 720,000 passed except [88694](recovery.md#a-suspect-is-the-only-possible-primary), in which writes did not
resume. On e865370, which has its fix, seeds 1 to 360,000 and 2,000,001 to 2,030,000 pass.

## What it leaves out on purpose

Disk loss, forced promotion and the loss of etcd never meet in one seed, because each removes the evidence that
detects another. A block-level rollback is injected only where the promises say that it is detectable.

# The simulator reported a lost payload that was about to be repaired

- **Found by** a model-labelled tester, with seed 27011011064 of commit 237933a8.
- **Showed.** `id 11 has lost its payload`, on a node that had copied damaged frames 0.25 s earlier, while the intact holder was down.
- **Cause.** The oracle was wrong. Its test for convergence looked only at the damage that a fault had injected on that disk, and not at damage that a backfill had copied. So the final check ran 0.1 s after the holder returned, and the next attempt to repair was due after 1 s. An intact copy existed throughout.
- **Fix.** A node that reports damage has not converged while any of its segments can be repaired. The final check is unchanged.
- **Test.** `CopiedDamageIsRepairedOnceAnIntactHolderReturns`.
- **Cost.** None.

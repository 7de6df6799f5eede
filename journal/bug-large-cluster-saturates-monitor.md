# Planning saturated the monitor of a large cluster

**Found by** a model-labelled tester of the core.

**Symptom.** With 64 members and a lost site, writes resumed after 15 to 22 s, and in two of three runs a healthy new primary was deposed.

**Cause.** The monitor planned after every status, and each plan compared about n^4 names. Its sockets backed up, so healthy nodes looked silent.

**Fix.** A plan computes each member's connections once, and finds a name by its hash. The monitor reads all sockets that are ready, and then plans once.
With 32 of 64 members lost, a simulated second took 1.6 s of CPU instead of 8.8 s, of which 0.5 s is not planning. That is without the second change.

**What remains.** In two runs of real processes, at a load average of 89 and 120 on 32 cores, no monitor used over 0.11 cores, and writes resumed after 18.6 and 13.8 s.
The first had three abandoned claims, whose cause is unknown. In the second, the lease moved once.

**Cost.** None.

**Test.** None fails without the fix, because only the speed differs.

# Planning saturated the monitor of a large cluster

**Found by** a model-labelled tester of the core.

**Symptom.** With 64 members and a lost site, writes resumed after 15 to 22 s, and in two of three runs a healthy new primary was deposed.

**Cause.** The monitor planned after every status, and each plan compared about n^4 names. Its sockets backed up, so healthy nodes looked silent.

**Fix.** A plan computes each member's connections once, and finds a name by its hash. The monitor reads all sockets that are ready, and then plans once.
With 32 of 64 members lost, a simulated second took 1.6 s of CPU instead of 8.8 s, of which 0.5 s is not planning. That is without the second change.

**On real processes.** With 64 members, at a load average of 4 to 8 on 32 cores, two runs resumed writes after 10.2 s with only the two expected claims, as a cluster of 8 does. The busiest monitor used 0.3 cores.
At a load average of 12, that of 0.2.0 used 0.87 cores, deposed the healthy new primary and abandoned a claim. A run with `SIGKILL` at a load average of 14 also took 10.2 s, and later replaced a primary that had stalled 9 times.
Two earlier runs, at 89 and 120, took 18.6 and 13.8 s. The first had three abandoned claims, whose cause is unknown and which did not recur. In the second, the lease moved once.

**Cost.** None.

**Test.** `MonitorTest.PlansOnlyAfterTheLastStatusOfABatch` fails if the state machine plans after each status. Two parts have no test, because they change only CPU time, which no interface counts:
the cost of one plan, and that `MonitorProcess` reads every ready socket before it asks for a plan.

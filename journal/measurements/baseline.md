# The baseline

The tag `baseline` (47fb1e6) is the first commit that carried the headline workload with correct answers: six nodes, a
4 ms link, the default rule, 40,000 transfers/s of 2 KB for 20 s. Later gains are measured against it.

Three runs on an otherwise idle 32-core AMD EPYC virtual machine with one disk:

| Run | Transfers/s | p50, ms | p99, ms |
|---|---|---|---|
| 1 | 39,629 | 8.1 | 159 |
| 2 | 33,148 | 7.0 | 6,427 |
| 3 | 35,149 | 6.7 | 3,598 |

Every run confirmed all 800,000 transfers, with no error and no wrong answer, and the replicas were equal afterwards. Two
of the three fell behind after about 13 s, so the baseline did not sustain the rate. Its closed-loop peak over 4 s was
96,000 to 101,000/s, which is too short to include that slowdown.

The baseline copied payloads into RocksDB blob files. [Leaving them in the log](../decisions/payload-storage.md) removed the slowdown.

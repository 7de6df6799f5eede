# Results after the work on throughput

Six nodes on one 32-core AMD EPYC machine, on tmpfs, with c262e154 and 0.3.0 in three alternating runs. No answer was wrong.

| Case | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Peak, thousands/s | 314, 310, 335 | 384, 443, 485 | 600 |
| p99 at 150,000/s, ms | 18, 11, 13 | 7.3, 8.6, 8.0 | 10 |
| p99 at 300,000/s, ms | Not sustained | 31, 21, 9.5 | 10 |

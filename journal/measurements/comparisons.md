# Comparing with PostgreSQL and Valkey

[The manual](../../docs/performance.md#comparisons) has the current figures. Neither system can state the default rule. PostgreSQL waits for
`ANY 1 (dr1, dr2)`, which is weaker, and Valkey for `WAITAOF 1 4`, which is stronger. Transfers/s at the peak, uniform accounts:

| Machine | sitelog | Valkey | PostgreSQL |
|---|---|---|---|
| Before sitelog existed; 20 s runs, huge pages | | 34,400 (one run) | About 22,000 |
| A busy host, d9932e0; 20 s for the others, 6 to 8 s for sitelog, no huge pages | 76,000, 84,000, 92,000 | 23,900, 24,000, 23,900 | 16,800, 17,000, 16,800 |
| A busy host, 4f5de67; 10 s for all, huge pages | 77,500, 75,900, 81,700 | 23,800, 25,800, 28,600 | 18,500, 14,400, 17,300 |
| CPU steal in those last runs | 4%, 18%, 13% | 1%, 1%, 0% | 13%, 26%, 18% |

The second row favoured sitelog twice: a virtual disk is faster in a short run, and PostgreSQL lacked huge pages. Correcting both moved the
ratio to the better system from about 3.5 to about 3.0, although the host differed too.

Valkey's main thread was 89 to 91% busy. PostgreSQL's backends waited for replication in 50 to 76% of the samples. On Zipf-distributed
accounts they waited for each other's transactions in 49 to 68%, and confirmed 1,363, 1,243 and 1,321/s.

## The runs

An earlier version, on one shared disk and a busy host: six nodes, a 4 ms link, the same payloads, 1,000,000 accounts and three runs of 10 s.
The other systems have their own load drivers, which are not in this repository.

| System | Peak, uniform accounts | Peak, Zipf | p50 at 10,000/s, ms | p99, ms | CPU steal |
|---|---|---|---|---|---|
| sitelog | 77,500, 75,900, 81,700 | 78,600, 79,100, 79,300 | 5.3, 7.8, 6.0 | 6.6, 18.7, 10.9 | Up to 18% |
| Valkey 9.1, `WAITAOF 1 4` | 23,800, 25,800, 28,600 | Not measured | 17.5, 18.5, 15.6 | 40.7, 33.7, 28.3 | Up to 2% |
| PostgreSQL 18.6, `ANY 1 (dr1, dr2)` | 18,500, 14,400, 17,300 | 1,360, 1,240, 1,320 | 10.2, 7.7, 6.8 | 18.3, 14.0, 9.1 | Up to 26% |

That is three times the better one. On another such machine, Valkey has reached 34,400/s and PostgreSQL 22,000/s.

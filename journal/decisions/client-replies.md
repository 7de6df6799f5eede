# Wrong replies, and the descriptor budget

| Fault | Cause | Fix |
|---|---|---|
| `LOG.READ` returned expired payloads | It copied the log, which outlives the expiry | It compares each payload's address with the committed expiry LSN, as `TRANSFER.GET` does |
| `EXEC` ran unguarded after a refused `WATCH` | Only the size check in `WATCH` itself recorded the refusal | Every refusal passes one function: the parser's, wrong arity, `NOAUTH`, and `WATCH` inside `MULTI`. A request that is refused before its name has arrived counts as a `WATCH` |
| `POSITION` was `0-0` after a `DEL` that found nothing | An absent key has a position only while its deletion is in the tail | A reply from mutable state has at least the visible position. That also covers `SET XX` and a watched, read-only `EXEC` |

## Keeping the load generator off real ledgers

A full scan for foreign accounts is too slow with 100 million of the generator's own. A marker key would not cover ledgers from earlier
versions, and a reserved prefix would rename the accounts. So scans gained `FROM`, and the check examines only the first account of each
range `<prefix>:<number>`. It repeats that account's `ACCOUNT.CREATE` with the opening balance of 10^15, which logs nothing and gets
`CONFLICT` for any other account. It misses a real account only if its name starts with an earlier run's prefix, a colon and a digit.

## Descriptors

With a limit of 1,024, 1,100 idle clients kept the primary from opening a segment. Limiting clients alone is not enough: RocksDB could keep
2,048 files, and the peer and HTTP ports 512 more sockets. Holding spare descriptors and closing one before each `open` races with `accept`
on another thread, and cannot cover RocksDB. So each consumer that can grow gets a share of the limit, and clients get what is left.

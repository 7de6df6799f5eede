# Executing a large write in slices

Beside 40,000/s, an `MSET` of 131,071 keys left a gap of 73 ms, and a `DEL` of 262,143 absent keys one of 13 ms. With such writes back to back, the core
thread spent 51% in running the command, 25% in committing it and 9% in system calls.

| Option | Finding |
|---|---|
| A faster table of the transaction's writes | Not built: its probes are a fifth of the samples |
| Execution on another thread | Not built: the tail has one writer, so each key would need validation on the core thread anyway |
| **Slices of 512 keys in a second transaction, with payments in between** | Chosen. Payments never touch the key-value space, so nothing needs validation |

Encoding the record, inserting it into the tail and sending it still stop the others, because the tail and the log are in one order.

| Single runs, not alternating | Longest gap before, ms | After |
|---|---|---|
| `DEL` of absent keys | 13 (11 to 15) | 2 |
| Two `MSET`s and a `DEL` of those keys | 73, from the first `MSET` alone | 18, 30 |

## Batches

A batch of 7,500 legs shares accounts with the payments, so it is not sliced. Its profile is flat apart from 16% in first touches of huge pages.
Each leg now adds 40 µs to the spacing: 1.9 batches/s instead of 4.6. p99 was 8.4 ms before (control 6.2), and 7.4 (controls 7.5, 5.9) and 8.7 (6.5, 5.8) after.
So that halves the number of delayed transfers, but is not shown to lower p99.

## All disturbances on one cluster

f262be6, in this order, `bench --poisson --warmup-seconds 0.3 --seconds 2.5` with `payload_retention = "1s"`. p99 in ms: none 5.66, `unread-get=1000` 5.29,
`unread-log` 7.19, `large-mget` 31.95, none 6.45, `large-batch` 8.68, `pipeline` 7.66, `large-del` 5.55, none 5.75, `pipeline` 7.38, and `large-mset-del` 14.3 for 8 s.

- The `MGET` run had one unexplained gap of 22 ms in its first 0.5 s, and 6.3 to 8.5 afterwards. An earlier run gave 6.24 against a control of 6.21.
- A second batch run is left out: the spacing of the `DEL` before it held back all its batches. That spacing is now needless if the keys are absent.
- After the pipelines, the write threads kept using 0.9 to 1.0 cores instead of 0.7. The scaler applied its backoff to every decrease, and now applies it only to the first.

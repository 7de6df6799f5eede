# Ledger commands: shape, formats and open cases

## Problem

One core thread executes every write, with a budget of about 1 us per transfer at 1,000,000/s. A reply cannot
be formatted there: the position is unknown until the record is appended, and several commands share one
record in `EXEC`. The interface also leaves several cases open.

## Three stages

| Stage | Thread | Work |
|---|---|---|
| `parse_command` | I/O | Validation, both payload hashes, and a batch's distinct accounts, so execution needs no map |
| `execute_command` | Core | Three reads and three writes, in inline buffers |
| `write_reply` | I/O | RESP, with the position filled in |

CPU time per `TRANSFER` from `ledger_benchmark`: three repetitions, warm caches, on a 32-vCPU machine with a
load average near 80, so the figures are probably pessimistic.

| Stage | No payload | 1,850 bytes |
|---|---|---|
| Parse RESP and validate | 197-201 ns | 711-724 ns |
| Execute, without commit | 588-611 ns | 615-619 ns |
| Write the reply | 49-50 ns | the same code |

The execution profile is flat: about 40% is the ledger (17% is the account codec) and the rest is
`Transaction::get` and `put`. It was not tuned, because a closed loop on the real cluster was limited elsewhere:
87% of the primary's samples were in the thread that applies to RocksDB. The next steps here would be to patch
the balance in place instead of re-encoding the account, and to let `put` reuse the hash that the `ReadSet`
has (6%). Neither was tried.

A handler does not check each read for a stale prefetch. The key reads as absent, a flag is set, and the caller
discards the reply and the transaction. That removes an error path from every handler.

## Payload identity

The store already keeps a 64-bit checksum of each payload. Reusing it for `CONFLICT` would save part of the
500 ns that the two hashes cost (2% of one I/O thread at 40,000/s) and 16 bytes per transfer. A separate
128-bit hash was kept: a collision would report success for a payload that was never stored. XXH3 is not
cryptographic. It guards against mistakes, not against a writer who constructs a collision with its own id.

## The creation position of an account

A retried `ACCOUNT.CREATE` must return its first position, but the version's position changes with every
transfer, and the creating record cannot contain its own position. A second key per account would double the
rows for 100 million accounts. Instead the creating record stores 0-0, meaning "this version's position", and
the first later change copies the real one into the value. The opening balance beside it also gives `verify` its
conservation check without a global counter.

## Open cases

| Case | Choice | Reason |
|---|---|---|
| Debit account equals credit account | Commits, with a funds check | The interface lists no such error, and an `ERR` is not final, so a client would retry forever |
| Legs of a batch | Checked in order, not netted | A decline can then name one leg, and a batch equals its transfers in sequence |
| One-leg batch against `TRANSFER` with one id | The same transfer | The stored value holds arguments, not the command's name |
| `ACCOUNT.UPDATE` of an absent account | `ERR` | `DECLINED` promises a durable outcome, and there is no id to store it under |
| `position` in `ACCOUNT.GET` | The account's last change | It is equal on every replica |
| Oversized request | Refused from its header, then skipped | Closing would fail a pipeline's other requests. The skip verifies each CRLF, so a payload with a wrong length cannot run as commands |

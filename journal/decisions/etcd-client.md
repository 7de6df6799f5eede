# etcd client and monitor election

## Problem

A recovery needs a few linearizable reads and compare-and-swap writes, just when a site, and with it an etcd
member and perhaps the active monitor, has gone silent.

[degraded-etcd.md](degraded-etcd.md) replaces the timeouts and the retries below.

## Calls

The JSON gateway avoids a gRPC dependency for a few calls a second. A read moves to the next endpoint after
400 ms and stays with the one that answers. A fixed timeout would never succeed against a slow etcd, so it
follows four times the last latency, up to 1.6 s. A write moves on only if it was never sent: a second attempt
could fail its comparison against the first one's result, and report a write that landed as a conflict.

**Comparing the revision alone is not enough.** An etcd that was rebuilt from nothing reuses revision numbers.
`StaleWriteFailsAlthoughRebuiltEtcdReusesItsRevision` gets the same revision for a different record, so each
write compares the old value too. That doubles the request, and so halves the record that fits etcd's 1.5 MiB
request limit.

## Election

The lease is 2 s, etcd's minimum by default. Waiting for it would break the 1 s target whenever the primary and
the active monitor crash together. Safety does not depend on the lease, so a monitor whose session with the
holder ends in a refusal takes the key at once: 57 ms after the session ended, in one run on a loaded machine.
Each session permits one takeover, or two monitors behind a rejecting firewall would take turns forever.

A holder stays active through 6 s of errors, because a new etcd leader extends every lease.

## What went wrong

- **Every etcd error read as "no response".** A test crashed on a null result when it read a compacted
  revision. cpp-httplib 0.11 fails on the gateway's error responses, apparently at their HTTP trailer: the
  status and body do arrive, so the client now collects them through callbacks.
- **Wrong assumption: cpp-httplib uses `select()`.** The Sentinel server first moved its sockets above
  descriptor 1,024. `strace` and `nm -D` showed that Debian builds it with `poll()`, and that code was removed.
- **Keeping node certificates out of etcd failed.** With `--client-cert-allowed-hostname`, etcd 3.4.23 rejects
  its own gateway's connection ("authentication handshake failed"), although its certificate has that name. A
  second CA would work, at the price of a second key on each monitor. `docs/security.md` states the gap.

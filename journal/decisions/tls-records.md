# TLS records without OpenSSL's connection object

**Decision: built, measured and removed.** In bb620075, OpenSSL performed the handshake and all cryptography, and a layer of our own framed the records afterwards, as Linux's kernel TLS would.
It saved 1.1 of 6.6 cores on the write threads and lowered the p99, but did not reach the target. In exchange, 500 lines of security protocol would have read every unauthenticated client's bytes, taken
their keys from OpenSSL's debugging callback, and missed the distribution's security updates. A clearing house should not accept that, so sitelog keeps `SSL_read` and `SSL_write`.
The rest of this entry describes that commit. Its finding about peers still applies: a read waits for a concurrent write's encryption.

## Problem

With 150,000 transfers/s on 10,000 connections, libssl and libcrypto were 26% of the saturated write threads, or 12 µs for each transfer. Encrypting its 2 KB takes 0.6 µs.
A connection is used every 66 ms, so each call misses the cache in the session, two BIOs, the cipher context and the provider's context. The hottest symbol was `EVP_CIPHER_CTX_get_iv_length`,
the first to touch that context. The socket BIO also uses `read` and `write`, which cost more than `recv` and `send`.

Between peers, one `SSL` object serves both directions, so the core thread's read of an acknowledgement waited for a sending thread's encryption and system call.

## Invariants

- Each sequence number is used once with each key. A sealed record that the socket refuses is kept as ciphertext, and never sealed again.
- No byte of a record is returned before its tag is verified. After the first invalid record or fatal alert, no read or write succeeds.
- OpenSSL has read nothing beyond the handshake and has sent nothing under the application keys: read-ahead and tickets are off.
- The reader shares only two atomic flags with the writer, so a read takes no lock.

## Options

| Option | Outcome |
|---|---|
| Kernel TLS | Not available in this kernel, and it needs a fallback in containers |
| Cache hints for OpenSSL's objects | Not built: they are opaque |
| Another TLS library | Not built. etcd's and the archive's HTTP clients need OpenSSL anyway |
| **Keys in the connection, and one cipher context for each thread** | Built. Each record pays for a key schedule instead of the misses |

The price is protocol code of our own: record framing, padding, alerts, `KeyUpdate`, skipped tickets and the maximum fragment length. `stream_test` checks it against OpenSSL with all three cipher suites,
and `record_layer_test` with invalid records. Like OpenSSL 3.0, it answers a `KeyUpdate` but starts none. It replaces the staging BIO of peer connections, and the `SSL` object is freed after the handshake.

## Result

Six nodes on tmpfs on an idle 32-core AMD EPYC machine, 150,000 transfers/s on 10,000 unpipelined connections, 1,000 accounts, 4 s after 1 s of warm-up, alternately, without link-time optimization.
The generator uses the same record layer. "Before" is 361de547, so the pair also differs by a few unrelated commits. The first pair had 10% and 2% CPU steal.

| | Before | After |
|---|---|---|
| p50, ms | 68, 10.5, 9.4 | 7.6, 7.2, 6.6 |
| p99, ms | 168, 69, 64 | 41, 24, 11.0 |
| Write threads, cores | 6.8, 6.5, 6.6 | 5.6, 5.5, 5.4 |
| Generator, cores | 5.6, 6.6, 6.5 | 6.1, 6.0, 5.9 |
| The largest node's memory, MiB | 774, 736, 724 | 623, 596, 600 |

**The target of 10 ms is not met, with or without it.** Six more runs with trial switches that were [not kept](io-thread-costs.md) gave 9.3 to 54 ms, and every variant improved as the host became quieter.
The write threads still need 36 µs for each transfer, as many as plain connections did in an earlier session (33 to 37), so TLS was no longer their cost. At saturation, half of their time was
the kernel's loopback TCP on sockets that had left the cache. The nodes and the generator keep 18 of the 32 virtual cores busy. The gateway's gain and 20 million accounts were not measured.

The wait between peers remains in the product. Its own effect on the p99 was not measured.

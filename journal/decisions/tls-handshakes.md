# 10,000 TLS handshakes after a failover

The new primary spent 30 core-seconds on them, and p99 was still 10.0 to 10.6 ms after 4 s. The host's OpenSSL configuration lists
`P-384:P-521:P-256:X25519`, and OpenSSL 3.0 accepts a key share of any enabled group.

| Option | Finding |
|---|---|
| A fixed list of groups | Not built: it would enable groups that an operator has excluded |
| X25519 first in the load generator | Not built: other clients on such a host would gain nothing |
| Session tickets shared between nodes | Not built: it needs a shared, rotated secret, and clients that resume |
| **Ask for X25519 if the client begins with P-384 or P-521, and both hosts allow it** | Chosen. About 0.5 ms on the handshake threads instead of 3, for one more round trip |

The server was not the only limit. The generator ran its handshakes on the threads that time the transfers, so they now have a pool.
It still spends about 2.4 ms on each, and sets the pace at 3,000 to 3,500 a second.

One run each, at 40,000/s on 10,000 unpipelined connections, with `main1` killed, in intervals of 250 ms:

| Server | Generator's handshakes | p99 while reconnecting, ms | From the gap's end to a p99 under 10 ms |
|---|---|---|---|
| P-384 | Pool | 15 to 27 | Not within the 3.7 s observed |
| X25519 | Inline | 58 to 75 | About 3.2 s; observed for only 0.5 s more |
| X25519 | Pool, 6% steal | 14 to 21 | Not within the 3.2 s observed |
| X25519 | Pool | 10 to 16 | About 3 s; then 6.6 to 9.3 ms |
| X25519 | Pool, on a busy machine whose control had a p99 of 27 ms | 18 to 29 | Never; reconnected in 4.2 s |

So one run of three met 4 s with the final code, one was too short, and one was disturbed.

## Open problem

10,000 new connections beside a steady load raise its p99 to 11.8 ms, against 5.3 to 8.6 in the control's intervals without a stall. The node's
handshake threads then use 1.1 cores and the generator 11, on the same machine. A control with ten unrelated busy processes was to separate the two,
but ran with 10 to 16% steal and shows nothing.

## The stall that outlasted the handshakes

On a quiet machine every client had reconnected after 2.7 to 3.2 s, yet p99 stayed at 17 to 30 ms to the end of the run. Without TLS it was 6 ms. So
the client handshakes were not the cause. The first guess was the engine's 16 flows; forcing one flow and two copies only lowered it to 11 ms.

The clue was 0.22 cores in a pool thread of each remote standby. The link emulator accepts connections for a dead peer, as any proxy does. Each
dial attempt therefore opened all its connections and started a TLS handshake on each, ten times a second. Closing a connection waits for its running
handshake step, on the core thread. That mechanism was inferred from the code and the CPU time, and not traced.

Since 4b343eb the other connections open only after the first one's handshake. A TLS session takes one more round trip to establish.

| Version | p99 of the half seconds from 2 s after the crash, ms | Recovery to a p99 of 10 ms |
|---|---|---|
| Before, three runs (one with 5% steal) | 16 to 30 | Never |
| 46888a5, which also has 2fd268c; three runs | 5.0 to 7.6, but one of 13.5 and one of 17 | 0.70, 0.73, 0.69 s |

## A leak at shutdown

LeakSanitizer once reported two connections of a destroyed transport. The pool's destructor had dropped their queued steps, and each step's `packaged_task` stayed alive through the future in its own connection.
Wrong guess: a test that destroys a transport during 32 handshakes would show it. The pool drained them first, in every run. A pool without threads shows it every time. The step now signals a plain promise.

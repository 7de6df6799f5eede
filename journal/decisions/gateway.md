# The gateway

## The problem

Every application had to implement discovery, timeouts and retries. Our own examples needed 970 lines for that and had 57 bugs, and clients without
such code waited out their timeout on a silent primary. Separately, 10,000 connections across machines had a p99 of 453 to 928 ms at a load that 16 batching
connections carried at 13 to 32 ms. Both point to one tier that follows failovers and multiplexes. [The manual](../../docs/gateway.md) says what it promises, and
[the protocol page](../../docs/gateway-protocol.md) how.

Most options below lost by argument, before any code. Only those with numbers were run.

## Invariants

1. Of the writes that a client has in flight, only a prefix executes, and all in the epoch that they name. The executor checks it.
2. A write on an abandoned link cannot execute after a later write of the same client: a fence precedes that write, or the epoch has ended.
3. A client's attempts in flight are on one link, and no write is behind a read.
4. After any attempt that does not finish, the gateway waits for the rest and starts again at the oldest open request (go-back-N).
5. A write that may have had an effect is executed again only if it has an id, and never gets an error that means "no effect".

A failover keeps a prefix of the log. With 1 and 2, if a resent write has an effect, no later write has had one. That argument is why a pipeline may mix
writes with and without ids: `UNKNOWN` for one in the middle does not stop the resend of its neighbors.

## Where the client's state lives

| Option | Result |
|---|---|
| Plain RESP on pooled connections, as PgBouncer does | Replies come in order, so one blocked read stops everyone. The node would see one deep pipeline, one user and one set of watches |
| One virtual session on the node for each client | Everything works unchanged, but 100,000 sessions must be rebuilt on each failover, and a node moves a session between threads, which a shared socket cannot follow |
| **Self-contained requests, and a `Pipeline` on the node only while a client has requests** | Chosen. The node's order, admission and blocking code serves both kinds of client. An idle client costs the node one small table entry, and a failover replays nothing |

A transaction travels as its RESP text, and the node runs it through the same `Interpreter`. So the gateway needs no code for a new command, except to say that
it has an id. That list is a whitelist: `BEFORE`, `CHECK` and `IFEQ` were added on another branch meanwhile, and were handled correctly without a change.

## Order

Each write names its predecessor instead of counting from 1. Numbers are never reused, so a resend needs no reset message, and a client's index can be reused at once.
The check is in the executor, because a write can be refused in three places before it, and only there is the order final. Sending one write at a time would need no check, but
costs a commit round trip for each pipelined write.

## Fencing

A generation number in the link's greeting would need a table on the node, and a rule for a greeting that arrives late. Instead the gateway names the old link's connection id,
and the node runs its existing `CLIENT KILL`, whose flag the executor already checks. The three links to a node fail together: otherwise a large write
could be lost on one lane while the next small write uses another that carries no fence.

## The true outcome of a write without an id

A demoted primary knows where it logged each unconfirmed write, and what the reply would be. It now sends both. The gateway then makes a linearizable read at that position: success means
committed, and a void position means no effect. So `INCR` survives a switchover. After a crash nobody knows the position. Logging each write's client and number would cover that too, but
changes the log format and costs bytes for every write.

One case needed care. A write that changed nothing has no position. It looks safe to resend, but `SET k v NX` that found the key, followed by a `DEL k` that survived, would succeed the second time.
It is resent only if no later write may have had an effect.

A transaction that mixes a transfer with reads is not resent blindly, although each of its commands could be. Its second execution would show balances from after other transactions.

## Finding the primary

| Option | Result |
|---|---|
| Subscribe to the monitors, as a Sentinel client does | One more hop, and nothing while the monitors are down |
| **Every node pushes its state on the links** | Chosen. The links to the standbys are needed anyway. The monitors only supply the member list |

Without the monitors as arbiters, a node of another cluster at a member's address could capture the gateway with a higher epoch. So a gateway fixes one cluster id at its start.

Links stay open through a demotion. Closing them, as for other connections, would lose the positions above and add a handshake to every online change.

### Leaving a replaced primary

A gateway gave a replaced primary 20 ms to report its unconfirmed writes, and counted them from its next tick of 10 ms. So it added 20 to 40 ms to every silent failover, which was nothing beside 5 s
and a tenth of 0.4 s. It now checks as soon as a status arrives, and does not wait for a node that has left a ping unanswered for 100 ms. A shorter silence would not do:
a primary in a switchover can miss its CPU for 20 ms, and closing its links turns each `INCR` in flight into `UNKNOWN`.

A replaced primary that is cut off from its cluster goes on claiming its epoch. The gateway closed its links to it, dialed again after 250 ms, and closed them again.
A longer delay would only have slowed that cycle. The links are closed to end the attempts on them, and new links have none, so they now stay open until they have carried a request for the primary.

## Passwords

Giving the gateway the password files would make it as privileged as every user together. So a node checks each password, each link logs in again as each user, and every request names its login. The cost is one
round trip for the first `AUTH` with a password on each thread.

## Threads

Each thread owns its sessions and its links, so a small request crosses no thread. A session with a large request moves to one further thread, as on a node. The first version
copied a 16 MiB request four times on the thread of the payments.

Nodes and gateways first had two event loops with the same scheduling, expiry, memory limit and moves. `frontend::SessionLoop` now has those steps, and each side composes its pass from them.
One pass with hooks lost: the two orders of steps differ for good reasons, such as the node's refresh of its state after it has taken the executor's replies.

## Cost

The gateway validates a command but skips the payload's two hashes, which only the node needs. The figures are single runs on a 32-core virtual machine whose load average was 50 to 90, so
only CPU time and memory mean anything, and the CPU time is an upper bound.

| Measure | Result | Target |
|---|---|---|
| Memory of an idle connection, from 8,000 that had each sent a transfer | 2.6 KiB; 17.2 KiB with TLS | 20 KiB |
| CPU for an unpipelined transfer of 2 KB, on 2,000 connections at 75,000/s | 17.2 µs: 3.6 in the gateway and 13.6 in the kernel | 10 µs |
| CPU for a pipelined transfer of 100 bytes, at 84,000/s | 3.4 µs | |

The kernel's part is one `recv` and one `send` for each request. On loopback the `send` also runs the client's receive path and wakes it, which was the largest entry of the profile at 18%.
With another 45% of the host's CPU stolen, the same load took 22 µs, of which 70% was in system calls: `send` 43%, `recv` 21% and `epoll_wait` 7%. No function of the gateway had more than 2% of its own.

On a separate benchmark machine with 3 to 20% steal, one thread served 30,000 to 40,000 such transfers a second in six runs, and at 40,000/s p50 was 2 to 5 ms above a direct connection.
On an idle machine, at 17d83bd6, one thread served 51,700, 55,500 and 51,600/s. Direct and gateway p50 were 4.79 and 4.95, 4.78 and 4.89, and, with 3% steal, 4.82 and 5.20 ms; p99 5.79 and 6.57, 6.08 and 6.55, and 5.81 and 11.9 ms.
So the milliseconds of added latency were the machine's. **The target of 100,000 requests/s for each core is not met.** A crash of the primary under that load stopped confirmations for 80 to 114 ms, without an error.

### The floor

`benchmarks/echo_server.cpp` does one `recv` and one `send` for each request and nothing else. It got the gateway's load: the same generator with 8 threads, 2,000 connections, 2 KB, one request in flight on each.
Commit e1b92261 has its two variants. Requests per second for each core, on the benchmark machine, in three runs:

| Server | Runs | With 2 generator threads |
|---|---|---|
| Echo, level-triggered epoll | 86,000, 80,200, 80,300 | 97,400, 105,300, 106,700 |
| Echo, edge-triggered epoll | 84,800, 81,300, 91,300 | |
| Echo, io_uring with multishot receives and batched sends | 86,800, 90,000, 87,500 | |
| Gateway | 53,300, 39,800, 59,500 | 47,600, 45,200, 66,300 |
| Gateway that prefetches the next session | 50,800, 54,700, 56,900 | 52,100, 58,900, 71,400 |

**On this machine a server that does no work misses the target of 100,000/s**, or just reaches it when the clients' threads rarely sleep. The difference between the two columns is the cost of waking them.
The gateway is at about two thirds of the floor. It also sends each 2 KB a second time, and its profile is flat: no function has more than 4% outside the kernel.

We expected edge-triggered epoll to save the second poll of each socket; its runs overlap the others. io_uring gained about 1 µs in the echo server, which would be 5% of a gateway's time
and [does not pay for a second socket path](client-io-uring.md). So the gateway and the node stay on level-triggered epoll.
The prefetch won four of six pairs of runs, but its medians lie within the other's range, so its gain is not established. A node shares it; its direct connections were not measured.

### A backlog

After a silent failover at 150,000/s, the gateway held about 50,000 transfers. Each thread copied all of its share into the link's buffer before it sent a byte, in the order of a hash table.
It now sends after every 64 sessions, oldest first. Gap and longest wait in ms, with both changes together:

| Path | Three runs |
|---|---|
| Gateway, before | 359/1,072 (18% steal), 374/552 (9%), 364/547 |
| Gateway, after | 353/595 (22%), 340/510, 345/527 |
| Direct | 348/577 (13%), 361/601, 357/486 |

So the gateway adds nothing to the gap. **The longest wait misses "the gap plus 50 ms" by about 120 ms**, as it does on direct connections: the new primary is not fast enough to drain the backlog within that time.
On [separate machines](../measurements/separate-machines-0.4.0.md), before this change, the gap was 90 ms longer through the gateway. Its log shows that it had the new primary within 18 ms, so the rest came after the resend began. That was not measured again.

### The window in a new epoch

[Burst credit](write-admission.md#stalls) raised a client's window from 96 KiB to 4 MiB, and the gateway kept that window through a failover. With 64 clients, the flush after every 64 sessions then came only after the whole backlog,
about 100 MB, had been copied into the links. A new epoch now resets the window, until the new primary's first reply grants another. The first guess, larger frames and batched sends, was wrong: the first frame commits in 5 to 7 ms either way.

One build with a switch, alternately, on an idle 32-core AMD EPYC machine at 150,000/s, without steal. All times are in ms.

| | The old primary's window | Reset |
|---|---|---|
| From the new primary's serving to its first frame | 55, 47 | 7, 6 |
| Gap | 406, 397 | 352, 342 |
| Longest wait | 639, 617 | 384, 391 |

### 100,000 TLS connections

The limit of 20,000 open files for each process set the layout: eight gateways of one thread, each with its own generator and 12,500 connections. So no further source addresses were needed.

| Offered | Confirmed/s | p99, s | Resends | Cores: gateways, generators, primary |
|---|---|---|---|---|
| 150,000/s | 85,000 (6% steal), 147,000, 150,000 | 10.1, 5.3, 2.4 | 5.9, 0.5 and 1.8 million | 7.6, 7.4, 5.0 |
| The same, with a silent failover | 59,000 (24% steal), 106,000, 123,000 | 14.9, 8.0, 6.2 | 9.7, 6.0 and 4.5 million | 7.5, 7.3, 4.7 |

No run had an error, a wrong answer or a repeated handshake. But the resends showed a design fault. A node always read its links, so under overload it parsed each write only to answer `BUSY`,
and the gateway encrypted and sent it again. That took the CPU that would have ended the overload.

| Option | Result |
|---|---|
| A congestion window for each link, in the gateway | It needs a queue of waiting clients and a controller, and the gateways cannot see each other's load |
| **The node stops reading a write link that holds more than its share, while half of its memory is in use** | Chosen. It is the rule for direct connections, and TCP keeps the order. A stalled commit cannot block the link for long, because queued writes get `BUSY` after 0.5 s |

`GatewayLinkTest.BacklogBeyondTheMemoryLimitStaysInTheSocketAndGetsNoBusy` guards it. The table above precedes that change. With it, [three runs at 150,000/s](../measurements/results-0.4.0.md#100000-tls-connections) had 0, 330 and 0 resends, and still did not sustain the rate. Two overloads on a busy one had 24,517 and 89 resends before it, and none after.
A model-labelled tester stalled the commits behind 146 MB of dependent transfers: the order held and nothing hung, but each request was still resent about every 2 s.
The generators were saturated too, and all processes together nearly filled the machine. So **the target of 15 ms is missed here**, and only more machines can show whether the gateways meet it.

## Tests

`gateway_test` runs the real `ClientQueue`, `RouteTable` and `FenceList` against a model of the nodes. It has lost and delayed links, silent and answering failovers, refusals and commit timeouts, and an oracle
that compares every reply with the final log. The oracle reports a reordered write when the model drops any one of the node's three checks.

### In the cluster simulator

That model of the nodes was written by the gateway's author, from the same understanding, so it could not show that the real nodes keep their half of the protocol. It also
had its own copy of the rule that a fence precedes each write, and no timers.

| Option | Result |
|---|---|
| Run the real `IoThread`s on socket pairs | They read the clock and run on threads, so no seed would replay |
| Let the simulator call `ClientQueue`, and copy the rest | The fences, the timers and the node's decoding would again be tested only as copies |
| **Take the I/O out of both ends of a link** | Chosen. `NodeLinks` got a `LinkTransport`, and the node's decoding became `frontend::LinkEndpoint`. The executor's checks and the verdicts were free of I/O already |

The node's `Pipeline` and both `Session` classes are still outside the simulator. Each simulated connection has its own keys and accounts, so the oracle computes every reply from that connection's
order and the records that survive. It needs no search over histories.

The gateway runs in two of five seeds. 100 seeds took 5.10 million steps before and 5.48 million after; their CPU time could not be compared on the loaded machine.
The first 250 seeds found no bug, and a later one found [one](#bugs-in-the-unreleased-code). To show that the oracle can fail, each guard was disabled in turn:

| Mutation | Seeds until the first violation | Violation |
|---|---|---|
| `ignore_link_fence`, `write_before_link_fence`, `forget_abandoned_link` | 4, 6, 12 | A write overtook an earlier one |
| `ignore_write_epoch`, `ignore_write_order` | 41, 4 | The same; a wrong reply |
| `release_client_before_fence` | 23 | A write took effect after its connection was fenced |
| `forget_lost_attempt` | 4 | A write took effect twice |
| `trust_unconfirmed_reply` | 43 | A confirmed write was lost |
| `expire_write_as_refused` | 11 | A write took effect after `NOQUORUM` |
| `resend_unlogged_write` | 41 | A wrong reply |
| `omit_min_position`, `keep_read_behind_resend` | 4, 8 | A read missed an earlier write |

The black-box check had no gateway at all, although the first audit used one. It now sends part of its load through one in every long run, and kills and pauses it.

## Bugs in the unreleased code

| Bug | Found by | Fix |
|---|---|---|
| After a password change, a thread went on accepting the old one for `AUTH`. The node had rejected it before it became the primary, and only the primary revokes. Requests were refused correctly | `test_changed_password_ends_its_connections` | Logins are sent again when a node becomes the primary |
| `--listen 0.0.0.0:6379` was refused, because the parser for advertised addresses forbids wildcards | A test of the check for public addresses | A separate parser for listening addresses |
| Clients that pipelined `TRANSFER.RESOLVE` of a 1 MiB payload without reading took 5.4 GiB, and unread replies of 60 KB raised the others' p99 from 18 to 423 ms. Only the requests' bytes and the count of reads were bounded, and a closed session kept its replies | A model-labelled tester | `ReplyWindow`: each attempt names a limit for its reply, which the node enforces. An estimate alone would not bound the first burst |
| At `hold_timeout` only the parsed part of a pipeline failed. The rest ran after the outage, and 5,594 transfers were declined for good | A model-labelled tester | The connection is closed if more input is waiting |
| A pause of 0.7 s ended a scan on that standby, because only connected nodes were asked for the cursor | A model-labelled tester | A lost node is awaited for 5 s |
| At its memory limit the node closed a link as "the largest connection", for the replies of two clients | That tester's script, after the fix above | The node drops the largest client's replies instead |
| `cluster start` failed after users were added to a local cluster's file, because its gateway had none | `test_users_without_tls_protect_administration` | The cluster starts without the gateway, and warns |
| A `DEL` that changed nothing was answered while the client's earlier `INCR`, which had got `UNKNOWN`, was logged and not yet committed. The next read lacked the `INCR`, which so took effect after a later write | The cluster simulator, in one seed | Such a reply waits for the last logged write. Weakening the oracle would have been defensible, because a write without effect has no position in the log, but a client could then not use its next write to settle an `UNKNOWN` |
| Under overload, resends after `BUSY` took the CPU that would have ended it | The run with 100,000 connections | [Above](#100000-tls-connections) |
| A primary of another cluster with a higher epoch would have received the writes | Reading the identity tests | The cluster id |

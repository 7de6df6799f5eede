# With TLS, many node-redis connections resumed long after a failover

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A process with 128 `PrimaryConnection`s resumed many seconds after the cluster, instead of within 1 s.

**Cause.** Each of them opened a TLS connection to every monitor in each attempt, and each of those built a TLS context. The blocked event
loop made the handshakes time out and repeat.

**Fix.** The process has one TLS context, and its connections share a running discovery. The context alone was not enough: the last
connection still took 17 s. With both it took 0.8 to 1.0 s, on a loaded host. It has no cost.

**Still open for ioredis.** 128 of its clients in one process took 4 s with the shared context; the tester measured 26 to 55 s without it, under
more load. Each client reconnects with five handshakes, three of them for its own failover detector. Sharing those was not tried.
`test_ioredis_clients_share_their_connections_to_monitors` is expected to fail.

**Tests.** `test_javascript_clients_build_one_tls_context` and `test_node_redis_connections_share_a_discovery`.

# With TLS, many node-redis connections resumed long after a failover

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A process with 128 `PrimaryConnection`s resumed many seconds after the cluster, instead of within 1 s.

**Cause.** Each of them opened a TLS connection to every monitor in each attempt, and each of those built a TLS context. The blocked event
loop made the handshakes time out and repeat.

**Fix.** The process has one TLS context, and its connections share a running discovery. The context alone was not enough: the last
connection still took 17 s. With both it took 0.8 to 1.0 s, on a loaded host. It has no cost.

**The same in ioredis.** 128 of its clients in one process took 4 s with the shared context, and 22 s to over 60 s on a loaded host. Each client reconnected with five
handshakes: one with the node, one for its discovery and three for its failover detector. The clients now share those connections to monitors, and each still sends its own requests.
A connection on which a request failed is not shared further, because it may stay silent. Alternating with the old example at a load of over 100, the last client took 1.0, 2.7 and 3.4 s.

**Tests.** `test_javascript_clients_build_one_tls_context`, `test_node_redis_connections_share_a_discovery`, `test_ioredis_clients_share_their_connections_to_monitors`,
`test_shared_connection_is_closed_last_and_replaced_after_a_failure`.

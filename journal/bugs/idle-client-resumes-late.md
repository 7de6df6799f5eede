# A request that started at the end of a failover resumed 1.85 s after the cluster (partly open)

**Who found it.** A model-labelled tester of the clients.

**How it showed.** A redis-py client with an idle connection to a paused primary sent a request 0.3 s before the failover ended.

**Cause.** Only the 2 s timeout for commands freed the client. The node-redis example had the same design.

**Fix.** While a request to the primary has no reply, the examples ask the monitors: redis-py every 0.25 s, and node-redis every 0.5 s.
They close the connection when a monitor names another primary. The request's outcome is then unknown, as after a timeout. The blocking
redis-py client asks from a thread, so that a silent monitor does not delay a reply.

**Rejected.** A timeout below 1 s fails `LOG.READ` with `BLOCK 1000`, and slow commits.

**What remains.** A stock client without the examples' code still waits for its timeout. That includes Jedis and Lettuce, which have no example client.
A paused node can close no connection, so only the client can end the wait.

**Cost.** A consumer that waits in `LOG.READ BLOCK` on the primary also asks the monitors at those intervals. Each redis-py reply costs one more poll of the
socket, or one asyncio task, and each node-redis request one timer.

**Tests.** `test_clients_leave_a_silent_primary_before_their_timeout`, and `test_stock_client_leaves_a_silent_primary_before_its_timeout`,
which is expected to fail. It uses redis-py's own `Sentinel`, because CI installs no Java client.

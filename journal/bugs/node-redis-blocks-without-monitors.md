# node-redis sent nothing while monitors were down

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With all monitors killed, or the first one paused, the client confirmed nothing for 22 to 30 s, although the
primary was healthy.

**Cause.** `createSentinel` holds every command while it scans the monitors. It scans at each `scanInterval`, at each event and
after it loses a monitor, and its handshake has no timeout. No setting turns all of that off.

**Fix.** `node_redis_client.js` uses `createClient`. It asks all monitors in parallel, only when its connection has failed, and
keeps that connection until another is open. In the failover matrix (24 runs) it resumed 0.28 s after the cluster, and at most
0.54 s; before, 0.95 s and 1.44 s.

**Rejected.** `RedisSentinelFactory` is not exported by the package.

**Cost.** Users need the example's class. Its command timeout uses `rejectInFlight`, which node-redis 6.4 marks as experimental.

**Tests.** `test_javascript_clients_need_no_monitor_while_the_primary_lives`.

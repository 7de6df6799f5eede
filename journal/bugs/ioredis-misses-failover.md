# ioredis stayed on a silent primary

**Who found it.** A model-labelled tester of the clients.

**How it showed.** After a restart of the monitors, or a paused site that held etcd's leader, the client sent every retry to the
paused node, for at least 75 s.

**Cause.** Only `+switch-master` made the client leave a node. That event is published once, and ioredis renews a lost
subscription after 60 s.

**Fix.** The example renews subscriptions after 100 ms. After a timeout on a silent socket, or a `REDIRECT`, it reconnects as soon
as a monitor names a primary. In the failover matrix (24 runs) it resumed 0.11 s after the cluster, and at most 0.40 s.

**Rejected.** `socketTimeout` also drops the connection while the monitors are down, when the client can open no other. Repeating
the event for each new subscriber would make ioredis reconnect in a loop.

**Cost.** A commit that takes more than 2 s can make the client reconnect, which fails its other commands in flight.

**Tests.** `test_ioredis_leaves_a_silent_primary_without_an_announcement` and
`test_javascript_clients_need_no_monitor_while_the_primary_lives`.

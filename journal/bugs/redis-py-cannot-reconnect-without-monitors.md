# Without monitors, one timeout stopped a client

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With every monitor down, the primary paused for 2.5 s. The Python example then got `MasterNotFoundError` for as long as it was observed,
although the primary committed.

**Cause.** redis-py closes a connection after a timeout, and asks the monitors for each new one. The JavaScript examples also could
not replace a closed connection.

**Fix.** All four clients use the last known address while no monitor answers. A deposed primary refuses their commands.

**Rejected.** Using it also when a monitor reports the primary as down: an attempt on a paused primary takes 2 s, which would delay
a client after a failover.

**Cost.** None measured.

**Tests.** `test_clients_reconnect_without_monitors`.

# A firewall dropped idle subscriptions, and their client missed the failover

**Who found it.** A model-labelled tester, on seven hosts in network namespaces.

**How it showed.** A firewall forgot connections after 350 idle seconds. No subscription then got `+switch-master` or a close, and Jedis kept dialing the old primary (2 of 2 runs).

**Cause.** Monitors set `SO_KEEPALIVE` without an interval, so the kernel's two hours applied. Nodes used 300 s, and outgoing connections had none.

**Fix.** `open_listener` and `Connector` give every socket a keepalive of 30 s. See [the decision](../decisions/lookups-and-connects.md).

**Cost.** 100,000 idle connections cause 3,300 probes a second.

**Tests.** `ConnectorTest.BothEndsSendKeepaliveProbes`. The tester's script passes.

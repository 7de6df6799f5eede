# With a lost first name server, no command reached the cluster

**Who found it.** A model-labelled tester, on seven hosts in network namespaces.

**How it showed.** `main` was lost with the first of two name servers, so each lookup took 5 s. `status` printed `no monitor or node answered`, and `rule set`
timed out, so writes stayed stopped (3 of 3 runs).

**Cause.** `RpcClient::connect` started its timeout of 1 s before the lookup. The gateway (2 s) and the etcd client (3 s) had the same defect, and repeated the lookup in each attempt.

**Fix.** Timeouts start after the lookup, and a process reuses the last addresses while a lookup is slow. A command starts the lookups of all processes together. See [the decision](../decisions/lookups-and-connects.md).

**Cost.** A command waits once for the resolver.

**Tests.** `ConnectorTest.TimeoutStartsAfterFirstLookup`, `UsesLastAddressesWhileNameServersAreSilentOrFail` and `EtcdClientTest.ConnectsDespiteSilentFirstAddressAndLostNameServers`. The tester's script passes.

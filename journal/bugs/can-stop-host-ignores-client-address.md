# `can-stop --host` missed the node of a host with two addresses

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** Asked about a host's service address, the command found only its etcd member and said yes. Writes then stopped.

**Cause.** Nodes and monitors were matched by `peer_address` only.

**Fix.** A host has both addresses of each of its processes, transitively. So either address finds the nodes, the monitor and etcd.

**Test.** `ReportTest.HostHasEveryAddressOfItsProcesses`.

**Cost.** Every `client_address` must resolve on the operator's host.

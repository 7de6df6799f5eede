# A second run of "Lost etcd majority" left out a member

**Who found it.** A model-labelled tester of the operator's tools, on 0.4.0.

**How it showed.** The new etcd had two members, so the later loss of `main` had no failover.

**Cause.** The runbook assumed that every host has the same `ETCD_INITIAL_CLUSTER`, which its own first run ends.

**Fix.** It sets the same list on every host, and checks `etcdctl member list`.

**Test.** None in the repository: the steps edit `/etc/default/etcd` and use systemd, which no test has. The tester's script, which models the hosts' lists, passes.

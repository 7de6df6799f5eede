# An etcd leader that cannot send large packets blocks every failover

**Status.** Open.

**Who found it.** A model-labelled developer, with `cluster link ETCD_LEADER all --one-way --max-packet-bytes 1448`.

**How it showed.** The primary was killed, and no write was confirmed until the fault was removed 19 s later.

**Cause, inferred.** The leader's heartbeats and their answers pass, so etcd holds no election. It receives the claim, and cannot replicate it. Every later
entry waits behind that one, so the lease cannot move either.

**Why it is open.** Raft hands the leadership only to a member that has the leader's whole log, and removing a member needs a commit. So no call that I know of ends it.
If large packets are lost in both directions, as with a wrong MTU, the failover took 4.3 s.

**Remedy.** Stop that etcd member. The monitors log "the outcome of a write is unknown" meanwhile.

**Test.** `test_failover_while_the_etcd_leader_sends_no_large_packets`, which is expected to fail. It also checks the remedy.

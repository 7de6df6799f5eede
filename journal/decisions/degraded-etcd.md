# Failover with a degraded etcd

## Problems and decisions

**A slow etcd lost every lease.** With 450 ms between members, a call takes about 450 or 900 ms, depending on the member. The timeout
started at 400 ms, and a renewal waited behind the read and its retries on a 2 s lease. One timeout cannot be both short for a hung member
and long for a slow etcd. So calls are hedged: a copy goes to the next member after four times the mean latency, and no copy is given up
for 3 s. Renewals have their own thread, and a watchdog releases the lease if the monitor's main thread stops.

Writes are hedged too, since a compare-and-swap applies once. A failed comparison is a conflict only once every copy is accounted for;
otherwise the outcome is unknown, as before. Sending every call to all members would be simpler, but the record can be 750 KiB, and is read four times a second.

**An empty etcd at one address was believed.** Pinning etcd's cluster id is not enough: a new process has no pin, and an etcd that
began as one member has the id that this member gets again after a wipe. Counting members would break the runbook's rebuild on one member. So the content decides: a read
counts if it finds the record, or if most endpoints share a cluster id and agree that there is none. Each write also compares that the record exists.

**The lease outlived a lost site**, because a new etcd leader extends every lease. A monitor now takes it once the holder and the primary are
both silent, and nobody that it reaches hears the primary. Taking it on the holder's silence alone would move it at every cut between the sites.

**`NOSPACE` went unnoticed**, because reads and renewals still succeed. Monitors now read their member's status about twice a second.

**The warning on each call** was "ignoring common name in gRPC-gateway proxy request", which only `--client-cert-auth` enables.
`--trusted-ca-file` alone requires a client certificate (`ServerConfig` in `transport/listener.go`, in 3.4.23 and 3.6.18), and `UsesMutualTls` checks that.

## Result

Seconds from the start of the command that kills or pauses the primary to the activation, with `failure_timeout` at 1 s. Old and new ran alternately,
on a loaded machine: `python3 -m benchmarks.etcd_faults --binary B --case C`.

| Case | 3b8567e | Now |
|---|---|---|
| `healthy` | 0.09, 0.10, 0.18 | 0.12, 0.20; one run ended in an error of the launcher |
| `slow` | 1.69, 2.38, none in 15 s | 2.08, 2.13, 2.18 |
| `slow-and-crashed-monitor` | 2.51, 2.70, 7.96 | 2.48, 2.49, 3.02 |
| `hung-member` | 0.12, 0.46, 0.96 | 0.09, 0.15, 0.17 |
| `cut-member` | 0.08, 0.10, 0.12 | 0.11, 0.11, 0.15 |
| `hung-leader` | 1.14, 1.34, 1.64 | 0.97, 1.41, 1.98 |
| `cut-leader` | 1.27, 1.51, 1.52 | 1.20, 1.40, 1.82 |
| `paused-primary` | 1.05, 1.08, 1.08 | 1.10, 1.18, 1.21 |
| `paused-monitor` | 2.15, 2.15, 2.33 | 1.07, 1.08, 1.11 |
| `paused-monitor-and-leader` | 4.42, 4.88, 4.97 | 1.24, 1.30, 1.66 |

The leader cases did not improve: they are etcd's own election of 1 to 2 s. `cut-member` was already fast, and `paused-primary` was about 0.1 s slower,
which was not investigated. The slow cases include a claim and an activation of about 0.9 s each.

With `--failure-timeout 100ms`, `paused-primary` took 0.173 and 0.175 s, and `paused-monitor` 0.169, 0.169 and 0.268 s.

## Failures of liveness

Each has a scenario in `tests/simulator/degraded_control_plane_test.cpp` that failed before its change. The table above predates them.

| Failure | Cause | Change |
|---|---|---|
| Three monitors with pending operations made about 880 claims in 10 s | A monitor whose claim was replaced claimed again at once | Only a request's first claim replaces one in progress |
| A forced promotion was dropped after 2 s (seed 24007 on b4b7f48) | A rebuild was no progress, and a faulty relay is dropped only after 10 s | The 2 s apply only if the default choices have a plan, or the request never had one. Otherwise it is 20 s without progress. Why that seed's relay stalled for 9 s was not found |
| A monitor that the nodes did not hear cost 3 s | It kept the lease until its sessions timed out, and its successor waited 2 s for its claim | Nodes report each monitor's silence. A new holder finishes its predecessor's claim at once |
| A slow etcd cost one call too many | The periodic read began right after the claim, and the activation waited for it | A write during a recovery postpones that read. A takeover of the lease also skips its read, which has no scenario |
| A monitor that ran for 100 ms of each second never failed over (black-box seed 304) | Each pause restarted its timers, and it kept the lease | From its second pause it ranks below the others, and resigns at once |

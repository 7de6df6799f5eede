# Faults on separate machines

On one machine, SIGKILL leaves the page cache intact and a crash is reported at once. Do the promises hold when unsynced writes
are really lost and hosts go silent?

## Method

Six nodes, a witness and a client on separate virtual machines, `main` and `dr` 4 ms apart, set up by the deployment guide with
TLS and payloads in the log. A power loss kills every process and drops the file system's unsynced writes; the host is back
within a second and then resets connections. It does not tear a 4 KiB block. A silent loss is a partition and then a power loss.
The client had no added delay to either site.

`sitelog bench` offered 40,000 transfers/s, checked every reply and balance, and read back the writes around each failover.
`sitelog verify` compared all six replicas afterwards. The [network](../decisions/link-bandwidth.md#setting) cannot carry five streams of 80
MB/s, so payloads were 850 bytes unless the table says otherwise. In the runs marked †, the cluster was confirming less than 35,000/s
when the fault came.

## Results

No run had a lost transfer, a wrong answer, an unanswered request or unequal replicas.

| Fault | Longest gap in confirmations | Target |
|---|---|---|
| The primary's process is killed (etcd had one member) | 0.18, 0.11, 0.18 s | 1 s |
| The primary loses power | 0.98, 0.74† s; 0.76 s (200 B); **1.02**† s (1,850 B) | 1 s |
| The primary goes silent | 5.23, 5.29† s | 6.5 s |
| `main` is lost, with `site_loss_rule` | 12.6 s; 12.6 s (200 B) | 15 s |
| `dr` is lost, with `site_loss_rule` | 12.5 s | |
| `main` is lost, without it | A primary after 5 s; writes refused until `rule set`, 15.5 s in all | |
| `dr` is lost, without it | Writes refused until `rule set`, 10.5 s in all | |
| Every host loses power and restarts a second later | 2.20 s; 1.94 s (200 B) | |
| `received`: both `dr` nodes and the primary lose power; the primary returns after 10 s | 11.9 s | |
| `received`: every host loses power, site by site, and restarts after about 2 s | 5.71† s (1,850 B) | |
| Withdrawal of `site_loss_rule` under load | **0.29 s** (200 B) | 0.25 s |
| Restart of both `dr` nodes in turn, a switchover, restart of the old primary | 0.18 s (200 B) | 0.25 s |
| etcd loses all its data; `store rebuild` | None until the rebuild, then 2.06 s (200 B) | |

A power loss costs about 0.7 s more than a kill. The host is silent for part of that, and TCP's retransmission or the next dial
must then draw the reset; the split was not measured.

In the first `received` run, both `dr` nodes came back suspect and 20 MiB shorter than the standbys in `main`, and the monitor
refused to promote anyone until the primary returned, as designed.

`tests/blackbox record` ran for 70 s beside 40,000 transfers/s of 200 B, through a power loss of the primary, a power loss of
every host, and a 9 s cut of `main` from the other sites, with clients attached to both, that ended in a power loss. The checker
passed: 98,183 recorded operations, 222 unknown outcomes that had landed, 2,422,885 log entries and 5 epochs. Reading that log
took its Python consumers 13 minutes. The [audit](promise-audit.md#separate-machines) has later runs of 30 minutes at the full payload.

## Things that looked like bugs

- Three times, the last thousand transfers after an overload trickled in at 60 to 300/s. In the run that I inspected, they were
  in the *client's* socket: the tunnel had dropped 30% of that connection's bytes, and BBR was pacing it at 2.7 Mbit/s.
- Several runs took one to six seconds to reach the offered rate after an idle period, before and after the change to BBR's
  handling. Not explained.

## The guides

A script ran the code blocks of `docs/deployment.md` and `docs/runbooks.md` as written, with the host names replaced. The
machines had no systemd, no package mirror and no `modprobe`. So the files were copied into place, the package's `postinst` was run,
and a stand-in for `systemctl` ran each unit's `ExecStart` as its `User`. The `.deb` and the units' sandboxing are untested there,
as is a change of address.

| Finding | Fix |
|---|---|
| `doctor` failed five checks on every cluster host, because it needed the `admin` key, which the security guide keeps off them | It uses a local process's certificate |
| The guide ran `doctor` as the service's user on the operator's host, where root owns the keys | The guide |
| The forced promotion example, `main` and `dr1`, also loses two of three etcd members, and the etcd runbook assumed three hosts | The runbooks; a rebuild on one member was rehearsed |
| After a forced promotion with one survivor, writes wait for a whole copy to the first new standby, here at 35 MiB/s | The runbook says so |

A first rehearsal of `store rebuild` paused writes for 3.0 s with no wrong answer; I wiped that cluster before its `verify` ended.

## Gaps and sixteen nodes on e865370

These figures stood in the manual until the replication engine replaced the fixed streams and the relay.

### Failures on separate machines

The longest gap in confirmations, with TLS, 40,000 transfers/s and 850-byte payloads. A crash is `SIGKILL`, and a hang is `SIGSTOP`.

| Fault | Gap, s | Baseline |
|---|---|---|
| The primary crashes | 0.10, 0.08, 0.08 | 0.34, 0.39, 0.40 |
| The primary hangs | 5.13, 5.12, 5.04 | 5.40, 5.40, 5.34 |
| A remote standby crashes | 0.018, 0.015, 0.015 | |
| It crashes while it is the relay | 0.12, 0.11, 0.12 | |
| It hangs while it is the relay | 1.11, 1.09, 1.06 | |
| Every process crashes, and restarts a second later | 1.57, 2.20, 1.66 | |

### Sixteen nodes in four sites

Each node has a 2-core machine, 3 to 4 ms from the others, and the rule is `ANY 2 SITES OF remote`. One run of each case, at 10,000 transfers/s with 200-byte payloads:

| Case | Result |
|---|---|
| No fault | p50 24 ms, p99 79 ms, with 12% CPU steal on the primary; all 16 replicas equal |
| The primary crashes | A gap of 0.19 s |
| The primary's site hangs | A gap of 5.2 s |

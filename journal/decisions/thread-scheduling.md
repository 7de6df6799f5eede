# Scheduling the threads of a commit

**Decision:** a node's threads ask for a 100 µs time slice. The threads that compute in the background (apply, RocksDB's flushes and
compactions, the id filter, segment preparation, scrubbing and verification) run as `SCHED_BATCH` with a nice value 10 higher.

## The problem

p99 at 40,000/s was 8 to 9.5 ms, and [the first study](commit-latency.md) blamed the disk, because p99 fell by 3 ms without the timed
apply to RocksDB. That was half wrong.

A temporary patch logged the time of each request, and of each frame at seven points from its append to its commit. With the remote
flush on tmpfs, frames committed in 5.05 ms at p99 and 5.5 ms at p99.9, while clients saw 6.7 and 10.5 ms. In each slow interval half of
the requests were late, by up to 10 ms, and the generator had sent them on time. So one of the two I/O threads was not running.

`perf record -e sched:sched_switch -e sched:sched_waking` showed why. Woken I/O, core and flush threads waited up to 6.7 ms for a CPU,
and most of the waits above 0.5 ms were behind `apply`, `id_filter` or (on tmpfs) `log-prepare`. About 8 of the 32 cores were busy.
The kernel put the woken thread on a busy core, and let the running thread finish its slice, which ends at a 4 ms tick.

The effect depends on the kernel's placement. These machines have a setting `kernel.sched_vcpu_pack`. It was 15 on
the measuring machine, and a 2 s trace on a machine where it was 9 had no such wait. That setting could not be changed, so the link
to it is a guess. Any host with more runnable threads than cores has the same waits.

## Options

One cluster on an idle 32-core AMD EPYC virtual machine, Linux 7.3. A script changed the threads' attributes every second, in rotation.
Four nodes were on tmpfs, which takes the disk out of the commit. Each cell has three runs, with 4 s for each variant in a run. The third run had
CPU steal. "Short slice" covers the load generator too.

| Commit path | Background | p99, ms | p99.9, ms |
|---|---|---|---|
| Default | Default | 8.58, 6.03, 7.94 | 12.4, 11.3, 12.1 |
| Short slice | Default | 6.27, 5.74, 6.34 | 9.4, 8.0, 9.1 |
| Default | Batch, nice 19 | 5.68, 6.24, 6.74 | 9.6, 11.8, 8.8 |
| **Short slice** | **Batch, nice 10** | 5.67, 5.34, 7.62 | 10.6, 7.8, 10.2 |
| Short slice | Batch, nice 19 | 5.58, 5.43, 7.31 | 6.7, 7.6, 9.2 |
| Short slice | `SCHED_IDLE` | 5.80, 5.48, 6.42 | 8.6, 6.4, 7.4 |

The last three cannot be told apart. Nice 10 won because it leaves a background thread a tenth of a contended core. At nice 19 or
`SCHED_IDLE`, a busy neighbour would nearly stop the apply, and then the writes.

- **`SCHED_IDLE` alone made it worse**: in a trace, the waits behind `apply` and RocksDB rose from almost none to 267 ms in 3 s. Probably
  such a core counts as idle and attracts wake-ups, while a thread of another process is in another scheduling group and does not preempt.
- **A 20 ms slice for the background**, at nice 0, left the client's p99 0.8 to 1.3 ms above the commit's, against 0.5 ms.
- **Pinning the background to some cores** was not tried. It would cap compaction on a real host.
- **Polling for 200 µs before sleeping** on the remote standbys' core thread gained 0.10 ms at p50 (5.29 to 5.19, one run), and nothing on the
  primary's. At 10,000 messages a second that thread would never sleep, which breaks the limit of one core for a standby. Not kept.

The generator's share of the gain was not measured alone. Its send lag was under 0.3 ms at p99.9 before the change.

## Cost

The closed-loop peak without payloads was 1,022,000, 971,000 and 970,000/s before, and 1,055,000, 988,000 and 885,000/s with this and the other changes
in [commit-latency.md](commit-latency.md#second-study). A host whose cores are all busy was not measured. Kernels before 6.12 ignore the slice.

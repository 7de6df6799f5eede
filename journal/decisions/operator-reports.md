# Reports that agree with the cluster, and logging that cannot stop it

## Advice from a partial view

`status` printed one monitor's view, including its advice. A monitor that was cut off advised
`promote --accept-data-loss` on a healthy cluster, and one that read an empty etcd advised `store rebuild`.

| Option | Result |
|---|---|
| Require that a majority of the monitors agree | Withholds the advice after the loss of a site with two of the three monitors, when it is needed |
| Each monitor judges its own view | Kept, but a monitor that is cut off together with some nodes cannot tell |
| Always ask every node too | Adds up to 1 s to each `status` while any node is silent |
| **The monitor names only the kind of remedy; the command confirms it with the nodes or etcd** | Chosen. The extra calls happen only while something is wrong |

The same check lets `status` report accepted writes when no running monitor reaches the primary. `doctor` had judged the
file's rule instead of the one in force, and never asked whether writes or a failover work. It now uses the checked view,
and the same function as a node's `/health`.

One report is still conservative: with a full cluster record, `status` calls failover unavailable although the reserved
margin allows about 1,500 more.

## Logging

With standard error a full pipe from the start, a cluster with synchronous logging never became writable in 60 s
(`tests/integration/monitoring/test_blocked_logging.py`).

| Option | Result |
|---|---|
| `O_NONBLOCK` on standard error | The flag is shared with every process on that pipe or terminal, does nothing for a stalled file, and tears lines |
| **spdlog's queue and thread, dropping the oldest line** | Chosen. Dropping the oldest keeps a fatal message |

The queue alone left three ways to hang: its destructor joins the blocked thread, `exit` takes the lock of a blocked stdio
stream, and the default terminate handler writes to standard error. So the queue is never destroyed, the sink calls
`write`, and a terminate handler logs and waits for at most 1 s. A line logged just before a `SIGKILL` can now be lost.

## Latency buckets

With no bound between 1 and 10 s, interpolation reported a p99 of 9.8 s for a maximum of 1.2 s. From 2 ms to 15 s,
neighbouring bounds now differ by at most a factor of 1.5, which takes 35 bounds instead of 18. Every old bound remains, so
existing queries keep working.

# Metrics, health checks and the status page

## The HTTP server

A health check must stay answerable when other clients misbehave, and must fail when the process is stuck.

| Option | Finding |
|---|---|
| cpp-httplib's own listener | Rejected from its interface, not measured. A connection occupies a pool thread and the timeouts apply to each read, so a few slow clients can starve `/health`. Its TLS server has its own context, without the certificate reload of the other ports |
| prometheus-cpp's `Exposer` | Serves only metrics, through a second embedded server |
| One Asio thread reads a bounded request through `net::Stream`; cpp-httplib parses it from memory | Chosen. The limits on size, duration and connections are ours, and TLS is the code of the other ports |

At the connection limit the server closes the oldest connection and not the new one, since the new one may be
the health check.

## Asking the core thread

A snapshot that the core thread publishes on each tick would cost work when nobody looks, and would need an age
check to detect a stuck thread. Instead a request posts a read to the core thread and waits 1 s. A plain post
for each request would let a client queue unbounded work there, and a stuck core thread would then cost each
request its own second. So one read is outstanding at most, its result serves 50 ms, and once it is overdue
requests fail at once. The commit path has no new instruction. The heartbeat carries three LSNs for each
member, and once a second the tick subtracts two histograms.

On an idle cluster on a busy machine, 5,495 scrapes in 5 s raised the primary's core thread from 0.10 s to
0.12 s of CPU time, and 3,583 raised a monitor's from 0.08 s to 0.12 s (one run, 10 ms resolution). With only
the core thread stopped through `ptrace`, both answered 503 after 1.0 s, further requests within 5 ms, and 200
again once it resumed.

## Which clause holds commits

The nodes' heartbeats are up to 100 ms apart, which at the peak is 8 MB of log, while the difference between a
local and a remote acknowledgement is 4 ms. So the standbys' own reports cannot tell the clauses apart. The
primary now sends its table of acknowledgements, and the monitor's HTTP thread evaluates the clauses on it. The
same table replaced the earlier estimate of lag in `sitelog status`.

A clause is limiting if it keeps the rule from holding above the quorum LSN. That is the search for unmet
clauses with the LSN 0 generalized, so there is still one evaluator.

One sample is one instant of a pipeline, and clauses tie when no standby has acknowledged the newest frame. On
an overloaded machine at 3,000 writes/s, `ANY 1 OF remote` was limiting in 97% of 10 s of samples and
`ANY 2 OF standbys` in 28%. A badge that followed each sample would flicker, so the page shows the shares.

## /primary

The first idea was "is the primary of its epoch". A primary that is cut off never learns of its successor, so a
load balancer would see two. It does learn that it cannot commit, so the check also requires that it accepts
writes. The price is that no node passes while the rule cannot be met, and clients of a load balancer then get
a refused connection instead of `NOQUORUM`.

## Alerts

A monitor in a site that is cut off reports that everything else has failed. The alerts therefore read the
active monitor only, and a separate alert covers the time without one. The alerts' unit test includes such a
monitor.

## Stock clients

redis-cli, redis-py, ioredis and node-redis followed a crash, a paused primary and a switchover without a change
to the server. By hand, the same tests passed with redis-py 7.4.0, and with Node.js 18.20, although both npm
packages declare Node.js 20 and Debian 12 has 18.

One wrong guess: the first test of the resolve example expected a retry of a confirmed id to fail while the rule
cannot be met. The primary answers it, correctly, since that outcome is already final.

# Local cluster: etcd's traffic, process identity and test faults

## Getting etcd's peer traffic through the emulator

A site cut must also cut etcd, or tests of the witness prove nothing. The emulator needs the source of each
connection. Nodes and monitors have `routes`, so each (source, target) pair gets a port. An etcd member
advertises one peer URL to everybody, and all sources are 127.0.0.1.

| Option | Verdict |
|---|---|
| Network namespaces and netem | Needs root or user namespaces, which not every host allows |
| Read the member id from the first HTTP request | Not built: it ties the emulator to etcd's internal headers |
| Find the owner of the source socket in `/proc` | Not built: a scan of `/proc/net/tcp` on the emulator's only thread, beside 10,000 client connections |
| `HTTP_PROXY=socks5://` for each member | Not built: Go skips proxies for loopback addresses, and the emulator would need SOCKS |
| A `unix://` peer URL | Chosen |

etcd treats the host of a `unix://` URL as a socket file relative to the working directory. Each member runs in
its own directory, where the emulator listens under the other members' names, so one URL leads to a different
socket for each source. It needs no ports and no protocol knowledge. With `main` cut, `etcd1` stopped answering
linearizable reads and the other two continued; `test_site_cut_isolates_its_etcd_member` keeps checking that.

## Wiped etcd members

A marker file records that a member once had data. Marker without data means remove, add, and start with
`--initial-cluster-state=existing`; that took 0.4 s. Starting it under its old id would let it vote twice in
a term. With two members wiped there is no quorum for that. `--force-new-cluster` on the survivor was rejected
because the survivor can be behind, and etcd must never go backwards. So etcd starts empty under a new token
and `store rebuild` takes over. For the same reason `up` runs `init` only once in a directory.

## Signalling the right process

A pid file outlives its process and a reboot. It holds the pid, the start time and the boot id. The launcher
opens a pidfd first and compares afterwards, so no reuse can fall between the check and the signal. The pidfd
also says when the last thread has exited and the ports are free, which the `Z` state of the main thread does
not. `up` took 1.3 s and `down` 0.3 s on a shared 32-core machine.

## Disk faults without root

SIGKILL loses no write, since the page cache survives. The preloaded library therefore keeps an undo log for
each file, which a sync deletes and a simulated power loss applies in reverse. On tmpfs a write is unsynced
for microseconds, so tests stall the sync first and assert that something was dropped. Directory operations
and torn sectors are not modelled here; the simulated file system covers them.

## Slow disks

| Option | Verdict |
|---|---|
| `dm-delay`, or a cgroup's `io.max` | Needs root, and does not apply to tmpfs |
| A slow `env::FileSystem` in the node | Not built: it misses RocksDB, and one wrong setting would slow a production node |
| A FUSE file system | Not built: it slows the healthy case too |
| A preloaded library with a mapped control file | Chosen. A healthy call costs two loads |

The binary holds the library as data and writes it into the cluster's directory, so a copied binary still works. The loader
only warns if it cannot preload a library, which would make a fault silently absent. So the library writes its pid into the control file, and
`cluster disk` fails without it.

## Stopping a recovery at each step without hooks

| Step | How the test holds it there |
|---|---|
| Probe | The victim dies together with the primary |
| Claim | 200 ms between etcd members; the kill follows the monitor's log line |
| Fence | The sync of the state file stalls on every standby |
| Quorum | It stalls only in `dr`, so `main` reports without making a quorum |
| Fetch | 6 MB of uncommitted log must cross a 20 Mbit/s link |
| Activation | The kill follows the monitor's log line; 200 ms to other sites |

The claim and activation cases race with the test's own kill, so a slow machine can hit a later moment. The
simulator covers those interleavings exactly.

## What the first run found

Two link tests failed: 12 and 28 ms after a long cut healed, a monitor fenced the healthy primary. The timer
for "cannot commit" had expired long before, and the nodes do not reconnect at the same instant, so for a
moment another node looked like the better primary. The failure detector now requires the better plan to hold
for 1.5 s.

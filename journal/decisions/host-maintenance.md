# Host maintenance, installation and spellings

A model-labelled review ran 0.3.0 as an operator would, and found checks that passed when they should not have. [An independent test](../audits/operations.md) followed these changes.

| Problem | Decision | Option that lost |
|---|---|---|
| `can-stop dr1` approved a host whose shutdown ended etcd's majority | `--host` finds the host's processes by name or by resolved address, and requires a monitor and a majority of etcd members that answer a linearizable read | Trusting a monitor's view of etcd: it says only that some majority exists, not which members form it |
| A node copied the database into an empty mount point | `doctor` fails if `/etc/fstab` lists the disk and it is not mounted, and warns on the root file system | Failing on every root file system: a host with one NVMe disk is a valid deployment |
| `127.0.1.1` in `/etc/hosts` went unnoticed on that host | `doctor` fails if a name resolves only to loopback while another process's does not | Refusing to start: a test cluster on one host may use such names |
| `"7y"` was refused | A year has 366 days | 365.25 days make seven years up to six hours shorter than the calendar, and expiry cannot be undone |
| `~/a` created a directory named `~` | It expands, unless that literal directory exists | Always expanding: every node of such a cluster would start empty after the upgrade |
| `https://host:2379` was refused | It is accepted if the scheme agrees with the `[tls]` table | Ignoring the scheme: `https://` would then silently mean plain HTTP |
| An installation took about 120 commands | `host-files` writes a directory and a script for each host | Running ssh itself: sites differ in how they reach hosts, and a script can be read first |

The test of `host-files` runs its scripts with mocks of `systemctl` and `apt-get`, and then starts etcd and the processes from the installed files. No unit has run under systemd.

## Found by the independent test

| Bug in `host-files` | Fix |
|---|---|
| After a host name was corrected, a second run packed the old certificate | It checks the existing certificates as `doctor` does |
| The packaged unit could not write a `file://` archive | A drop-in adds `ReadWritePaths=` |
| `~/` named the operator's home, which the services cannot use | It is refused |
| A failure left private keys in a partial output, and the next run refused that directory | The output is removed |

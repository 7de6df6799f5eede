# Settings that must agree

## Problem

Each process took every setting from its own copy of the file. With `payload_retention = "1s"` on one standby, a
switchover to it erased a payload within 4 s (`tests/integration/admin/test_settings.py` on 3b8567e). `"1M"` parsed as one
minute. A node with `site = "mian"` counted as remote.

## Which keys

Every key was classified by what one host's value can do to the others.

| Worst effect | Keys | Treatment |
|---|---|---|
| Erases data everywhere | `payload_retention` | Cluster record |
| Weakens the rule, or causes failovers | `site_loss_timeout`, `failure_timeout`, `heartbeat_interval` | Cluster record |
| Counts a copy in the wrong site | A node's `site` | The node stays unregistered |
| Speed or availability while that host has a role | Replication limits, log retention, client limits, monitors, users, etcd | Sent in each status message, compared, reported |
| That host only | Paths, memory, threads, scrubbing | Not compared |

A new key is compared unless it is listed as a host setting, so forgetting to classify it gives a warning, not silence.

Moving every shared key into the record lost. `etcd.max_request_bytes` must be raised exactly when the record can no
longer be written, several keys size buffers at start, and a rolling change of a tuning key is how an operator tries it.

## Migration

| Option for a record without settings | Why not |
|---|---|
| The primary's or the active monitor's file | It is the original bug, once |
| Keep payloads until an operator sets the retention | A cluster that relies on expiry fills its disks |
| The longest value of all members, through a recovery | An unrequested fence answers open writes with `UNKNOWN` |
| **The longest value of all members, as a plain compare-and-swap** | Chosen. Nothing expires while a member is absent; `status` says so, and `settings set` still works |

A cluster of 3b8567e with `30d` and a 3 s `failure_timeout` was stopped and started with the new binary. It had both
values in its record a second later, with no epoch beyond the restart's. An eighth of the simulator's seeds start from
such a record, and a quarter give processes other files, some with a wrong site.

## Showing what a shorter retention erases

The payload clock ran only with a retention, and sampled at 1/64 of it, so it could not answer for another value. It now
always runs, and drops a sample once the gap around it is under 1/64 of its age. The file grows with the logarithm of the
running time, and is written once a minute. The preview and the expiry read the same samples. Counting the transfers
would need a scan of the whole store, so the preview gives the time, the LSN range and the bytes of log.

## Sites

An edit distance cannot tell `mian` from a real third site, and would refuse `dc1` beside `dc2`. A required `sites` key
would stop every existing file from loading. So the commands that put a site into the record ask: `init` and `restore`
with more than two sites, `member add` for a new one, and `member set --site`. The first version missed `restore`; the
black-box check found that. A node that is given the *other* existing site in every file cannot be detected.

## Input variants

29 variants of each example file (line ends, byte order marks, letter case, Unicode) gave no silent misreading. 11 load, and
the other 18 are refused with a message that names the cause.

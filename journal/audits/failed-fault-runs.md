# Fault runs that had failed once

Each but the last was repeated or explained on `dcc257d`. One machine of 32 cores ran them beside other work, at a load average of 60 to 190. **No run lost a confirmed write or gave a wrong answer. None was at 40,000/s.**

## Seed 9820: a standby needed 127 s to rejoin

**Not reproduced; the cause remains unproved.** The [run on separate machines](promise-audit.md#runs-on-b74a82b) is unchanged and was not repeated. Here, a script on the black box's injector cut the power of every node,
with that seed's levels, TLS and **10,000/s** of 1,850 bytes; the confirmed medians were 9,731 and 9,919/s.

| `dr1` after the power loss | Power losses | Seconds from its start until every node is a voter | Verdict |
|---|---|---|---|
| Starts 0 to 40 s after writes have resumed | 7 | 0.7 to 17.8 | **Failed** `availability`, once |
| Returns with the others, then is down for 30 s | 4 | 4.2 to 14.4 | Passed |

The failure is the [open wait for one missing node](../bugs/power-loss-with-one-lost-node-stops-writes.md): the script kept `dr1` down while `main2`, at `received`, was suspect. `rule explain` lists that case.
Writes resumed when `dr1` started.

The throttle is unlikely to have caused the 127 s. It grants at least 5/4 of the log's rate plus 8 MiB/s, which was 111 MB/s, and the standby fetched 70.
A standby that is slower than the log never catches up, as the [manual](../../docs/catch-up.md#limits) says.

## Seed 311: `coverage`

With [its options](promise-audit.md#runs) and `storage.memory_bytes=256MiB`, it **failed `coverage` again, and nothing else**: 158 large writes and 359 large reads, of 500 each, in 722 s with 243 faults.
The options are too low for that check: two clients at 60/s send the primary about 0.7 large writes a second, or 500 in 720 s without any outage. The limit is unchanged.

A different workload, `--clients 3 --client-rate 180`, passed every check: 773 large writes, 608,000 operations, 321 faults, and a longest promised gap of 10.2 s.

Both runs had two gaps of 72 to 76 s in which no write was promised. In `delete_files_of_remote_holder`, the holder keeps its unopened data while the others are paused, so `cluster start` waits for its whole 60 s.

## Seed 9415: `rejoin` after a rule change

**Not reproduced, and the cause is unknown**, because its logs were not kept. With `--scenario change_rule --seconds 180` at 10,000/s and 512 to 768 MiB of log, 77 changes passed, with a longest gap of 0.4 s.
The check waits until every node has also replayed past a commit LSN, so a healthy last status fits a standby whose replay lagged. The seed stores payloads in blob files, for which replay waited until `ae75aa5`. That is an inference.

## `hung-disk`: a gap of 148.7 s

**Not reproduced.** Fifteen runs in memory with `failure_timeout = "1s"` at 5,000/s had gaps of 1.07 to 1.23 s, and one new epoch each. The [stall of the whole machine](../decisions/slow-primary.md#independent-measurements) remains the only known explanation.

## The abort for a chunk that lacks its bytes

**Explained by reading: only the mutation reaches it.** A chunk has three origins, and a resend keeps its bytes.

| Origin | Why its range equals its bytes |
|---|---|
| `Sender::send_parts` | It computes the range from the bytes |
| `Engine::forward_chunk` | `handle_chunk` drops a peer's chunk of another size (`MalformedChunksAreIgnored`) |
| `LiveStream` | The range begins at the epoch's start LSN. `Replica` checks that the log ends there when it becomes the primary, `FrameCache` that each frame continues the log, and every appended frame enters the stream |

`reuse_epoch` removes the first of those two checks, and resumes an epoch with a longer log. The first chunk then begins before its first frame. The abort stays as an assertion.

## Two TLS tests on two cores

The slow sessions were the [handshake livelock](../decisions/dial-timeouts.md), whose remedy came after those failures. Pinned to two cores of the loaded machine, `test_expiry_and_backup_keep_every_promise` passed 3 of 3 runs.

`test_node_cannot_acknowledge_under_another_name` also assumed that `main1` is the first primary, which holds only if every session opens within `failure_timeout`. It now writes to the actual primary, and passed 5 of 5 such runs.

## Seed 31044: 20 minutes at the peak load

A model-labelled tester ran it on `71cba34`, on one machine of 32 cores with a mean load average of 33. **It lost no confirmed write and gave no wrong answer, but failed two checks.**

```sh
python3 -m tests.blackbox run --seed 31044 --seconds 1200 --tls --client-rate 100 --bench-rate 40000 --bench-payload-bytes 1850 \
  --burst-probability 0.05 --max-reference-lag-bytes 200000000 --restore-round-trip --set storage.payload_retention=10s \
  --set storage.min_log_bytes=512MiB --set storage.max_log_bytes=768MiB --set storage.min_free_bytes=128MiB \
  --set storage.scrub_interval=1s --set storage.memory_bytes=2GiB --discard --volume-bytes 14000000000 --volume-directory DIRECTORY...
```

Five images were in memory. Seeds 31040 to 31043 were skipped beforehand, because their layouts take longer to set up.

| Confirmed median/s | Paused, s | Operations | Faults | Power losses | Epochs | Slowest rejoin, s | Longest promised gap, s |
|---|---|---|---|---|---|---|---|
| 36,742 of 40,000 | 117 | 1.01 M, and 27.5 M background transfers | 360 | 46 | 79 | 74 of 175 | 14.2 |

The tester traced both failures to the checks. A model-labelled fixer confirmed that from the manual, the source and the record:

- **`rule_unmet`**, 299 writes within 1.5 s of a hang of `dr`'s disks. `dr1` acknowledged at `received`, from memory, and `kill_primary_after_remote_disks_hang` ignores that level. That scenario alone repeats it with this seed, and passes with seed 31199, where `dr1` is at `flushed`.
- **`slow_primary`**, once. The disk was slowed 2 s after its node had replaced a slow primary. Such a successor keeps its role for 10 minutes, as documented, but `compute_backoff_seconds` omits that case.

Both scenarios were replaced, with the same random draws:

| Check | Replacement | No longer checked |
|---|---|---|
| `rule_unmet` | If the remote standbys at `received` can meet the rule, the interval begins 2.5 s later: the [documented 2 s](../../docs/commit-rules.md#acknowledgement-levels), and a margin. Its end is the same | Those 2.5 s, in those layouts only |
| `slow_primary` | The fault waits until the successor of a slow primary is 4 s old, or 5 s past its last slow status. The limit stays at 30 s. Allowing 10 minutes instead would have been weaker | A fault in a successor's first seconds |

`test_scenario_expectations.py` shows where each change applies, and where it does not. With this seed at the default load, three hangs and five slow primaries passed. **The run at the peak load was not repeated.**

### The sorted runs of `transfer`

They grew from 64 to 232 in 11 minutes. **That was a bug of availability, [now fixed](../bugs/full-transfer-merge-stops-writes.md).** `kUnlimitedNewRunPercent` was a factor of only 1,000, so RocksDB merged all transfers
once they were that much larger than the oldest run. Until that merge ends, RocksDB chooses it first whenever it is not running.

- **Restarts.** Each one cancels the merge, and the next attempt also takes the new runs. `RunLimit` excuses them all, so the merge stays paced: about 180 s for 3 GB. It ends with the first uptime that is long enough.
  This is inferred: writes continued at 232 runs, while eight ordinary merges could raise the limit only to 168.
- **Too little space.** If the merge does not fit, no smaller one runs, and writes stop at 72 runs until space is added. Reproduced once on two nodes at 15,000/s, with a first run of 800 transfers and 60 MiB of spare space:
  both nodes stopped, at about 155 MiB of rows. Without the small first run, writes continued to the end, at 275 MiB. A disk with the documented room for merges avoids it.

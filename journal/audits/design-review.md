# Design and first-use review

This review is model-labelled: a model that wrote none of the code made it.

## Method

- **Interface.** Every client, Sentinel and administrative command ran on a local cluster with valid and invalid
  arguments: healthy, without a site, without a quorum, and stopped. Twelve clusters ran with configuration keys at the
  ends of their ranges. Of 29 rewritten copies of a configuration file (line endings, byte order mark, letter case,
  non-ASCII names), 12 loaded as the original did and 17 were refused with a message that names the cause.
- **First use.** The README's session and the Python examples ran as the user `nobody` from an installed build. The
  package was installed with apt in a private mount namespace, and its `sitelog demo` ran as `nobody` on 2 cores in 19 s.
  The units were not started under systemd, and no compile on 2 cores was timed.
- **Code.** It read `cli/`, `config/`, most of `admin/`, the write and read paths of `node/`, `Replica`, `Primary` and
  `Monitor`; of `log/`, `net/` and `store/`, only the central class and most headers' comments. Scripts listed the include graph, unused names, long functions and
  repeated code in the whole tree.

No client command gave a wrong answer. The include graph has no cycle between modules, and `protocol/` has no thread or
clock. The defects were in what operators see, and in duplicates and names.

## Defects

All of these are fixed.

| Defect | Why it mattered |
|---|---|
| `doctor` compared the file's `rule` with the record, but not `site_loss_rule` or `preferred_site` | An operator who added `site_loss_rule` to the file of a running cluster would have learned that it has no effect only when a site was lost |
| After a `WATCH` was refused for its size, a pipelined `EXEC` ran without it | A lost update. That `EXEC` now fails |
| A copied local cluster ran on the original's data, and a moved one started with empty disks | Its configuration has absolute paths. `cluster up` now refuses |
| `rule set` and `member` returned before the monitors saw the standbys in the new epoch | An immediate `member can-stop` claimed that all five standbys were missing. They now wait for up to 1 s |
| `member add` of a stopped node, and a change that left writes stopped, printed only "Completed" | They now warn |
| `history` showed a change of `site_loss_rule` or `preferred_site` only as "rule set" | The authorization to weaken the rule left no visible trace |
| `sitelog stauts` printed "A subcommand is required"; usage errors exited with CLI11's codes above 100 | It now suggests the command, and exits with 64 |
| A missing etcd, too large a `memory_bytes`, a bad `--set`, `--timeout` or negative number, and an example without arguments gave errors that did not name the cause | For example, `std::bad_alloc` |
| A process named `etcd` loaded, and failed only at `sitelog certificates` | The reserved names were checked in two places |
| The README's outputs were stale, and it lacked the screenshot and links to four pages | A test now checks that it links every page, and that every option and key is documented |
| The link emulator's delay had no published figure | See [link-emulator.md](../decisions/link-emulator.md) |

## Restructuring

| Before | After |
|---|---|
| Subcommands registered themselves in static initializers, ordered by numbers such as 35, 36 and 58 | One list in `cli/main.cpp`. `node` and `monitor` share their set-up |
| "Store" meant the node's database and also etcd: `is_store_stalled` and `is_store_reachable` were about different things | The monitor's classes and fields say etcd. `sitelog store rebuild` keeps its name, which is part of the interface |
| `HELLO` had two parsers | `resp/hello` |
| The macro that propagates a `Result` was in `log/`, so administrative code included the log for it | `base/result.h` |
| `admin/status.cpp` also printed the history | `admin/history` |
| Functions named `advance`, `reconcile`, `classify`, `serve` and so on | A verb and a noun |
| Metaphors: `Standing`, `stranded_lsn`, "doctored" histories | `LocalState`, `base_lsn`, mutated histories |
| An empty source file in every library, two unused accessors, a second check for conserved money | Removed |
| `Log::is_current`, a guard against stale flush completions that had tests but no caller; the node reads the flushed LSN again instead | Removed. Only the object files' symbol tables showed it, because another class has a method of that name |

## Left as it is

- **A change that changes nothing still starts an epoch.** The command could skip it, but it would decide from one
  monitor's view, which can be stale, and then report a rule that is not in force. The manual says so.
- **`protocol/replica.cpp` has over 400 lines.** Its parts all change the same role and record, so a split would only
  spread one invariant over two files. The roles, the log streams and the durable state are already separate classes.
- **`IoThread`, `Session` and `Pipeline` refer to each other.** They are one event loop, and an interface between them
  would have one implementation and be on the path of every request.
- **"Frame" names both the log's unit and the peer protocol's.** Each is the standard term in its namespace, and no file
  uses both.
- **Short conventional method names** (`get`, `put`, `scan`, `update`, `start`) stay where the class supplies the noun.
  A few less conventional ones (`supervise`, `hint`, `refuse`, `fail`) stay because their files were being changed.
- **A byte order mark in a password file is part of the password.** A password is bytes; only the line ending is removed.

## Second review

Also model-labelled, by a model that had written none of the code.

### First use

A minimal Debian 12 from `debootstrap`, in memory; a user with `sudo`; two cores of a busy machine; commit d2452ee.

| Step | Result |
|---|---|
| `make demo` in a fresh clone | 9 min 21 s: packages 18 s, build 8 min 44 s, demo 19 s at 5,000 transfers/s |
| The README's session | As printed, down to the positions |
| Building the tests | 5 min 33 s more |
| The tests of b3f0a95, prebuilt, as a normal user, split over three 2-core virtual machines | `ctest`: 25 of 25. `pytest`: 416 pass in 39 min in total; 2 fail because `promtool` was not copied there. The status page's tests ran only in the `debootstrap` system. `make test` never ran as one command |
| `npm ci` | Failed there, because that system did not trust the package cache's certificate. `node_modules` was copied in |
| The JavaScript clients | npm warns that they need Node.js 20. On Debian's 18, the examples, the crash and the switchover pass |
| `make package`, and installing it | 9 s. `systemd-analyze verify` reports nothing |
| The deployment guide, on one host under systemd 252 in namespaces, with one etcd member and a later build | TLS load, SIGKILL of the primary and its automatic restart, `systemctl restart`, `verify` and `doctor` all succeed |

### Restructuring

`duplicates` finds no repeated logic, only declarations of the same shape.

| Before | After |
|---|---|
| `net/certificates.cpp` had three jobs once it could revoke, and `doctor` had its own certificate reader | `pem_file`, `revocation_list` and `certificates` |
| `local_cluster/process.cpp` also counted cores and read logs | `base/system`, `text_file` |
| The manual compared the rule language with systems that were not run | That table is in the [journal](../decisions/rule-evaluator.md#other-systems) |
| `sitelog backup` loaded the manifests up to three times | Once |
| Four ways to convert a duration to seconds; an unused accessor | `to_seconds` in `base`; removed |

### Reviewed changes to tests

| Commit | Change | Verdict |
|---|---|---|
| cd36785 | The second log pass resumes at a trimmed log's start | Stricter: it compared nothing there before |
| e7f2835 | An expired payload equals any payload; `is_only_attempt`; a pause of the background load | As strict or stricter. Four mutations guard the expiry, and more operations count as only attempts. A run with the pause must state its paused time and real rate |
| 7967c2d | The cap of `degrade_site_link` grows with loads above 12.5 MB/s | Unchanged for every earlier load, but weaker than the run that failed (seed 9100: 39 s at 10 Mbit/s under 83 MB/s). Accepted because the guarantees exclude such a link; that seed is a limit, not a pass |
| 7967c2d | `--restore-round-trip` | Accepted as an option. Seed 3712 must pass without it |
| 4160b30 | The simulator's rebuilds take time; `recovery_plan_test` calls a new interface | Stricter; the same expectations |
| ce1cf17 | `test_repair.py` deletes a part of the id filter | Correct: only then does a start still scan the ids |
| 85b7034, a904d26 | Fixtures move to shared files (`private_disk.h`, `FakeNode`) | As strict |
| 09462c8, 1101d4a | An input of `flush_pacer_test` follows the pacer's factor | The same expectations |
| e07fe6e, b3f0a95, 75b5a37, bdc404d, de10a1c, e8e0b69 | New cases only | Approved |
| 58bfcd7 | Each source of the empty node has two damaged frames; the void tail is read from the primary's metrics | The same assertions. No single change of source now avoids the damage |
| 8cdd457 | The order of stopping; the reference reader avoids a failed node for 8 s | No check or limit changes, and the clients record for longer |

### Review of the code that landed during the audit

By reading, up to e8e0b69. It found no lost data or wrong answer in the stored id filter, the log write path, rebuild routing, the
client path or the `io_uring` reads.

| Finding | State |
|---|---|
| `SetOptions` ran on the thread that paces compactions, and could stop writes for ever | Fixed in b3f0a95 |
| An error of `RangeSync` was dropped | Fixed |
| Two memory bounds of the client path doubled, but not in the manual | The manual is corrected |
| The first start on a store without a filter seed needs free disk space | Open |
| The store's scrubber does not pass a file that it cannot open | [Fixed](../decisions/store-scrubbing.md#a-file-that-cannot-be-opened) |
| The absence of a rebuilding relay also defers a standby that needs only the log, for up to an eighth of the copy's time | Fixed in e8e0b69 |

## Third review

Model-labelled, of the changes from 3b8567e to 7cdb9c9. The bugs are in the
[assumption audit](assumption-audit.md#third-pass-amendments-the-replication-engine-and-the-request-path).

### Changed and deleted tests

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| Two cases of `test_catch_up.py` | Yes: another standby now forwards around a cap on one path | As strict. Every path is capped, and no limit changed. The slow spare now has a site of its own |
| `SlowHolderTest` | Yes: a receiver no longer has one source | As strict in `ReceiverTest`, which measures the rates |
| `LogServerTest` | Its class is gone | **Weaker:** no unit test read from a disk. `SenderTest` restores concurrent, failed and truncated reads |
| `FrameBatcherTest` | Its class is gone | **Weaker:** nothing tested the timer. `SenderTest` does |
| The two stream restarts of `replica_test` | Yes: there is no stream | As strict in `ReplicaFetchTest`; the retry after a refusal is sooner |
| The transport and wire tests | Yes: order holds for each flow, and a bulk has at most 1 MiB | As strict |
| `TimedOutWriteIsUnknownAndIsNotSentAgain` | Only where a record exists, since that write is now hedged | **Weaker:** the creation of the record had no test. It has one again |
| `SkipsRefusingAndSilentEndpoints` | Yes: any read slower than 25 ms may try the silent endpoint | Accepted. It allows 24 attempts in 50 reads, and a client that forgets the working endpoint makes 50 |
| The cut-off site's consumer retries `TRYAGAIN` and `REDIRECT` | Yes: both are valid while a node joins an epoch | Accepted. An empty page or any other error still fails |
| `LogOracle` | Yes: it knew no amendments | As strict. Each exemption is derived from the messages sent, and has a new check and a mutation. `is_rightly_blocked` is unchanged |
| The simulator's fault mix | | It has ten more kinds, so each old kind is rarer in a given number of seeds |
| `test_rebuild.py`, `site_return_test`, `CheckpointTest`, `CommittedLogTest` | Yes: followers copy from the relay at once | As strict. Bytes across the link replace ticks |
| `RelayForwardsTheCheckpointWhileItReceivesIt` | | **Weaker** once the site had no limit: one forwarded chunk passed. It now requires half of each checkpoint |
| The corrupt read of `test_repair.py` | Yes: a start now reads all accounts | Stricter: one case for transfers, and one for accounts |
| `ForgetsDamageThatWasTruncated` | | Accepted: the repairer verifies again only after every tenth failure |
| `TotalBufferLimitClosesClientsThatDoNotRead` | No | **Weaker:** 16 clients instead of 10. The limit was fixed, and the test restored |
| `doctor` in `test_long_history.py` | Yes: a full record is now a failure | **Weaker:** it ignored the exit status. It checks it again |

### Structure

- `duplicates` lists 37 pairs, all similar in shape only, and most of them field lists.
- `move_data_aside` is now `quarantine_data`. The other non-standard names that the style guide lists are gone.
- `http/` includes `tools/admin`, and `tools/cli` includes `http/`. No two directories at that depth include each other, but the
  reports that both use belong below both.
- These pairs of directories do include each other: `consensus/discovery` and `consensus/recovery`, `net/transport` and `net/rpc`,
  `store/rocksdb` and `store/id_filter`, `store/tail` and `store/`. Left as they are.
- `replica.cpp` is the largest source file, at 560 lines. Building the status is a second job, and the next thing to move out.
- Only tests use `log::parse_frames` and `Database::get_unapplied_tail_bytes`, and nothing uses `Membership::get_site`.

## Fourth review

Model-labelled, up to f262be6.

- **First use.** As `nobody`, a fresh clone of f925664 built with `make`, from a warm compiler cache and with 6 jobs. On 2 cores the
  README's session and the demo passed. `make test` was not run there. Of 29 rewritten configuration files, 12 loaded as the original
  and 17 were refused with a message that names the cause.
- **Dead code.** `log::parse_frames` is gone. The fuzzer and the test of contiguous LSNs now use `FrameAssembler`.
  `get_unapplied_tail_bytes` stays: two tests use it to see that a refused write left nothing.
- **Changed tests.** None is weaker, with one qualification: `expect_failover_at` now leaves out the clients' idle time, which
  tightens its lower limit and loosens its upper one by that time. The simulator has one more kind of fault, so old seeds mean other runs.
- **Include cycles remain.** Besides the known pairs, `consensus/` and `consensus/record` include each other, as do `node/` and each of
  its three subdirectories. A trial removed all cycles by renames and compiled, but was not committed: `store/model`, `store/payload`,
  `node/storage`, `node/client/{command,context,io}` and a top-level `admin/` were new, and `net/rpc` and `consensus/discovery` were dissolved.

## Fifth review

Model-labelled, from 44e19b6, by a model that had written none of the code.

### Include cycles

None remains, and `scripts/check_include_cycles.py` keeps it so. It orders the subdirectories and the own files of every directory, so
it also rejects `http` → `tools/admin` together with `tools/cli` → `http`.

| Cycle | Move |
|---|---|
| `tools`, `http` | `tools/admin` is `admin` |
| `consensus`, `record`; `discovery`, `recovery` | `record.proto` joins the other schemas. Each file of `discovery` joins its user |
| `net/rpc`, `net/transport` | The two RPC files join the transport, whose frames they use |
| `node` and its three subdirectories | `node/storage` is new. `node_rpc.proto` is in `node/admin`, and `resource_share` in `config` |
| `store`, `tail`; `id_filter`, `rocksdb` | `store/model` is new. `transfer_filter` scans RocksDB, so it is in `rocksdb` |

The trial's `store/payload` and its three parts of `node/client` were not needed.

### Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `test_flow_control_bounds_the_lag_of_the_spare` | The system: [flow control ended while log arrived out of order](../decisions/flow-control.md#a-spare-that-receives-log-out-of-order) | Fixed; the test is unchanged |
| `test_metrics_follow_the_loss_of_a_site` | The test. Without `dr`, a failover is unavailable only until the primary freezes its commit LSN. Killing the primary after that promoted `main2` | It expects 1 there, and 0 once the local standbys are dead too |
| `ResetsSourceOneRoundTripAfterRefusal` | The test. It closed a listener and expected a refusal, but any process could then get that port. TSan had no part in it | It reserves the port. With 12 copies at once, 4 of 7,200 runs failed before, and none of 28,800 after |

### Structure

| Before | After |
|---|---|
| `Replica` also built its reports and detected stalled storage | `replica_reports.cpp` and `StorageStallDetector`. The reports stay members: they read about twenty fields, which a class of their own would have to be given |
| The transport and `bench` each had a loop for TLS handshakes on a pool | `net/pooled_handshake`. `net_test` and `bench_test` pass under TSan |
| Two ways to prefault: stores of zero, and `MADV_POPULATE_WRITE` for memory that is in use | One atomic OR with 0 for each page, which changes nothing and does not hold `mmap_lock`. Its speed was not measured |
| `AdmissionGrant` repeated the request, whose incarnation the standby compared twice | Removed. The oracle uses the amendment, as the standby does |
| Messages had changed under protocol version 2 | Version 3 |

`duplicates` lists 48 pairs, all similar in shape only. A count of each name's uses found no function, constant or message field without one.
`aside-<time>` stays, because operators see that name on their disks.

### The manual

The limits, timeouts, defaults and formats on the reference pages were compared with the constants in the code. The deployment guide still asked for
one copy of the log for each standby, twice the bandwidth that is needed; the peer protocol's page omitted that BBR can be replaced;
and the emulator's table listed single runs. Little else could be cut without losing a fact.

### First use

As `nobody`, from fresh clones, pinned to two cores that other work shared (load 40 to 90 on 32 cores). `make test` ran as its two halves.

| Step | Commit | Result |
|---|---|---|
| `make demo`, without a compiler cache | 46888a5 | Passes, in 16.5 min with 29.7 min of CPU time |
| The README's session | 46888a5 | As printed, apart from one position |
| `make unit-test`, built from a compiler cache | 46888a5 | 42 of 42, in 21 min |
| `make cluster-test`, likewise | a52799c | 524 of 526, in 78 min |

The two failures were `test_node_cannot_acknowledge_under_another_name` and `test_expiry_and_backup_keep_every_promise`. In both, TLS sessions
between nodes were slow to form: each attempt hit the 700 ms step timeout, and the next repeated its handshakes. In the first test, `main2` therefore
became the first primary. In the second, two standbys were out for two minutes. No answer was wrong.

4b343eb, which came later, starts with one handshake instead of 17. Both tests ran once on 46888a5 and passed. The cause is reduced, not gone.
These are the seconds from `cluster up --tls` until all nodes were connected, on two cores with ten busy loops:

| Build | Runs |
|---|---|
| 46888a5 | 25, 27, 28, and one with 11 of 15 sessions after 60 |
| A step timeout of 3 s once the peer has accepted the first connection | 20, 20, 26, 29 |

That change was written after the final checks had begun, has no test of its own, and delays a reconnect if a link is cut in the middle of an attempt.

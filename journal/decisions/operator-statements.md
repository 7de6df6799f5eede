# What an operator states, and what the reports compute

## The problem

Release 0.3.0 inferred which nodes a forced promotion may give up from silences, refused connections and bounds of unopened data. Ten bugs named `promote-discards-*` each added a case, and
[one stayed open](../bugs/promote-discards-holder-that-command-reaches.md). Its reports read raw health flags in about 35 files and evaluated the rule themselves, which the guard would have made wrong.

## Forced promotion

The operator names the destroyed nodes. The command refuses a named node that it, any monitor or any running node hears; the monitor refuses an unnamed node that does not report. A node that only the command
reaches fails both checks, so it must be stopped or reconnected. That one rule replaced the search for hidden commit sets, the request that made a hidden primary resign, and the statuses that the command forwarded to the monitor.

| Option | Outcome |
|---|---|
| Let a dry run omit `--destroyed` | Rejected: the dry run would approve what the real run refuses. `status` prints the whole command instead, and a refusal lists the missing names |
| Count an accepted TCP connection as an answer | Rejected: proxies and the kernel of a hung host accept connections, so a real disaster could not be declared. A completed handshake counts, and so does a rejection of the protocol version |
| Probe only the record's addresses | Rejected: a member that has moved answers only at the file's. Both are probed |
| Probe once | Rejected, as in 0.3.0: a node that restarts has a closed port for a moment. It costs 1.5 s |

## Store rebuild

The rebuilt record lists the survivors' current tokens, and so vouches for them. A survivor whose token the newest reported view lacks needs a statement. There are two, because they mean different things:
`attest` says that nothing was rolled back, and leaves no mark; `--accept-data-loss` says that it may have been, and `history` keeps `POSSIBLE LOSS` with those names. With only the flag, every
power loss together with a loss of etcd would have been recorded as a possible loss.

## One member state

`NodeCondition` turns a status into typed faults, ordered by severity, and `assess_member` adds the role under the views. `ClusterState` computes both once for each member. A single enum was rejected:
faults coexist, and callers need different subsets. For example, a corrupt store passes `/health` but is no spare.

| Question | Choice | Why |
|---|---|---|
| Which view gives `voter`? | The oldest open one, or etcd's without a primary | With the newest, a script that waits for `voter` could stop another node while an older view still needs that one |
| What is `suspect` now? | A known loss, or a token that no view has listed | Both mean what the key meant: the node may hold less than it acknowledged, and serves no reads |
| Does `can-stop` approve a takeover set? | No | Writes would wait for a monitor and etcd. Stopping those nodes one at a time is approved |
| What is `restart_blockers` in `rule explain`? | The absences that `attest` cannot overcome | Without `attest`, any absent node blocks, which needs no list |

`CommitOutlook` feeds the primary's open views to `consensus/quorum`, and has no quorum logic of its own.

## Bugs found before the release

| Bug | Found by | Fix |
|---|---|---|
| A node with a log conflict no longer answered a monitor's query for its record, so `cluster_histories_conflict` stayed 0 | `test_monitor_exports_a_conflict_of_histories` | It answers a monitor before it has joined, as in 0.3.0 |
| `writes_stopped_seconds_total` missed the failover of a first primary that hung within 0.3 s of its start, before its first count | `test_counter_includes_a_failover_...` | A primary without a predecessor's time starts from its own. One that hangs before its first keepalive is still missed, so the test now waits for that |

# Feature levels and rolling upgrades

## The problem

Each upgrade so far stopped every node at once, onto an untried release, with no way back. In a model-labelled operations review, 0.2.0 started on 0.3.0's data,
reported `Writes: accepted`, and then could not read or retry newer transfers: an encoding had changed without a version. A standby acknowledges a flushed record before it decodes it,
so an old standby would also count for a write that it can never replay.

## Invariants

1. The level is a field of `Configuration`. So it changes only when an epoch is activated, the old primary is fenced first, and the history says which level wrote each LSN.
2. It never decreases (`lower_feature_level`).
3. Writers are gated, readers never. Processes learn a new level at different times, so each reads all that its release knows.
4. A node never adopts a record whose level it does not support (`adopt_unsupported_level`); it exits. A node already takes no role before the record of its epoch is in its state file.
   So it acknowledges nothing of such a level, and a directory with log of a level has a state file that says so.
5. Whoever reads data first reads the record that describes it: a node its state file, a monitor etcd, a command the view, a restore the manifest. One check of the level there covers every format.

The check in `upgrade finalize` (`finalize_beside_older_release`) protects only availability. It runs at the approval and again before the activation, but a process can still be replaced after its last status. Invariant 4 covers that race,
and the simulator runs it.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Speak to 0.3.0? | No. One last stop | The review's design kept protocol version 4. 0.4.0 has another recovery protocol, so that meant keeping both |
| Where are releases compared? | In the statuses, and by the record | In the handshake, as the review proposed. A rejected peer looks like a network fault, and the transport would need the record. An old process that gets the record can exit with the reason instead |
| How does an old binary refuse data? | By the level in the record | By raising each file's format version at the finalization. Every future format would have to remember it, and the message would name a file version instead of the remedy |
| An old monitor after the finalization | It exits | It stops acting, as for an unknown record format. `status` then suggests `store rebuild`, which is the wrong remedy |
| Gateways | They state their levels in `GATEWAY.LINK`, and a link needs one level in common. The finalization ignores them | Waiting for them. They store nothing and are in no record, so the list can never be complete |
| The level of a restored cluster | The backup's | The command's. A restore during a trial would then finalize silently |
| Automatic finalization | None | Finalizing once all processes are new. That ends the way back at the moment when the last node, usually the primary, first runs the release |

## The second binary

CI is over its time limit, so a second build tree was out. `sitelog_next` is one more object file and one link of the product's objects.

| Option | Verdict |
|---|---|
| `#ifdef` in the product, and a second compilation of those files | Test code in product files |
| Weak hooks, as for mutation points | Calls in the record codec that only tests use |
| A patch that the build applies to copies of some files | Realistic, but each edit near a hunk breaks it |
| `ld --wrap` on five functions, and its own `get_release()` | Chosen. The product has no trace of it. It needs mangled names and `-fno-lto`; a changed signature fails the link |

The gate for commands is product code (`Command::min_level`), so the test exercises the gate that a real release would use.

## The handover

A primary that gets SIGTERM sets `is_stopping` in its status, and the active monitor replaces it as it replaces a slow primary. No new message or recovery path was needed.
A switchover that the node requests by RPC was rejected: nodes lack the administrator's certificate, and the request would be lost if the active monitor stops with the same host.
The operation names no successor, because an automatic recovery has nobody to drop a request whose target has failed.

## Measurements

`benchmarks/upgrade.py`, with builds without link-time optimization and data in memory. Times are in ms. No run had a wrong answer or a transfer without a final answer, and no client of a gateway retried.

| Procedure | Transfers/s | CPU steal | Gap | Longest wait | Remark |
|---|---|---|---|---|---|
| Rolling | 3,000 | 2% | 67 | 119 | On a shared machine. The handover took 53, and the finalization 103 |
| Rolling | 40,000 | 29% | 109 | 700 | A miss. The load ended during the handover. The standbys' restarts cost 26 to 126 |
| Rolling | 40,000 | 34% | 339 | 447 | A miss. The load ended before the handover |
| Rolling | 40,000 and 150,000 | High | | | One and three runs were stopped after 70 s without output. The cause is unknown |
| From 0.3.0 | 3,000 | 1% | 470 | 500 | The real 0.3.0 binary, and `verify` afterwards |
| From 0.3.0 | 40,000 | 22%, 25% | 960, 703 | 1,293, 973 | The same |

These runs do not separate the cost of an upgrade from that of the steal: with up to 32% of steal, an ordinary switchover has also cost a wait of 0.99 s. [Later runs on a quiet host](../measurements/results-throughput.md#a-rolling-upgrade) met the target of 0.3 s at 40,000/s; 150,000/s is not shown.

## Wrong guesses

- The first benchmark reported a wait of 0 ms for each step that followed the end of its load. It now fails instead.
- The archive's reader fell back to an older cluster record on any error, so an old binary would have skipped the record with the new level. It now stops at an unsupported version.
- The first `sitelog_next` never wrote its new record type. It recognized its key by address, and a transaction copies keys. Every upgrade test passed. Only the assertion that the record's bytes are in a standby's log showed it.

## Golden bytes

[Golden-byte tests](golden-bytes.md) notice a format that changes without a level.

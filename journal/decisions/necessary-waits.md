# Four known hangs: two fixes and three proofs

**The problem.** The README listed four hangs that earlier reviews had called necessary or had left alone. Each had to be fixed, or proven to be unavoidable.

| Hang | Outcome |
|---|---|
| Both `dr` nodes at `received` | Fixed while two local standbys are healthy. The rest is proof 1 |
| A recovered tail in one site | Still a known issue: the review rejected proof 2 |
| Writes stay stopped without a monitor | Proof 3 |
| Paused monitors keep a slow successor | [Fixed](../bugs/paused-monitors-keep-slow-successor.md) |

No wait is necessary for *every* program: one that never fails over, or never confirms, has none of them. So each proof names its premises, which are documented properties of
sitelog, and says what a program that drops one would gain and pay. Each compares two runs in which the deciding processes have the same disks and have received the same messages, so
they act alike in both. All use the default layout and rule, with `main1` as the primary. A [model-labelled review](../audits/silent-failures-review.md#the-proofs) accepted proofs 1 and 3, within the limits that it states.
It rejected proof 2, whose premise (c) only describes the code.

## Both remote standbys at `received`

**A wrong guess.** The [earlier argument](../bugs/no-failover-suspects-with-whole-log.md) took the commit set `main1`, `dr1`, `dr2` as given. But the guard already
chooses commit sets that are larger than the rule's, and a local acknowledgement usually arrives long before a remote one.

| Option | Result |
|---|---|
| The guard counts a `received` standby at `flushed` | Removes the level. Rejected |
| Every local successor counts as a takeover set, because the `dr` nodes could return to it | One failed local standby would stop commits. Rejected |
| **A commit needs one of the local successors**, if there are several, and they could take over together with the remote members at `received` | Chosen. The commit sets (0, 2) become (1, 2). The model finds no view in which one failed successor stops commits, or a further site is needed |

**Cost.** Only clusters with a remote member at `received` change. If all their local standbys fail at once, writes wait until etcd holds the next view, as they do for any takeover set. If all are slow, commits are too.
The protocol model does not apply this term. Its safety argument holds for any monotone commit condition, and the simulator runs the term with random levels.

### Proof 1: with at most one local successor

**Premises.** (a) One failed standby does not stop commits while the others meet the rule, and commits need no monitor. (b) A standby at `received` acknowledges before it writes. (c) No confirmed write is voided without an operator while a disk holds it.

Let `main2` and `main3` be down, and let all nodes that run have flushed the log up to L. From now on, every message of `main1`, `dr1` and `dr2` to any other server is lost.

- Run A: no request arrives. `main1`, `dr1` and `dr2` lose power.
- Run B: `main1` logs and flushes transfer X. To it, `main4` has failed, so by (a) and (b) it confirms X before a `dr` node has written anything. The three lose power at the same time as in A.

Every node but `main1` then starts, with the same disk in both runs. A program that starts an epoch without `main1` in A does so in B, at L. That voids X, against (c). So it must wait for `main1` or for an operator.

## A recovered tail in one site

### Proof 2

**Premises.** (a) After the loss of `main`, `dr` serves every confirmed write without an operator (promises 2 and 5). (b) A write that a read has shown is never voided without an operator (promise 4).
(c) The primary sends a frame to `dr` without first waiting for a flush in `main`.

Let the frame F hold transfer X. By (c), `dr` can flush and acknowledge F while no disk in `main` has it. From then on, every message that leaves `main` for another server is lost.

- Run A: the nodes of `main` flush F, `main1` confirms X to a client in `main`, and the site is destroyed.
- Run B: `main` loses power before any of its nodes has flushed F.

Everything outside `main` is the same in both. By (a), a client's read in `dr` shows X in A, and therefore in B. Now let B continue: `dr` is destroyed, and `main` starts. X exists on no disk, so every epoch
that `main` could start voids X, against (b). It must wait for an operator.

**Without (c).** A primary that flushes before it sends would end this wait whenever `main1` itself returns. Every commit would then wait for two flushes in a row instead of one, to save one command after both sites
have failed in turn. The same wait would remain if `main1` stayed away. That was not built.

**If `main1` stays away, (c) is not needed.** A [second model-labelled review](../audits/silent-failures-review.md#the-proof-and-the-known-issue) accepted this argument. It uses (a) and (b), and (d): commits continue while the rule is met, and `dr1` and `dr2` alone meet it.
Let the local standbys be down. By (d), `main1` sends F to `dr`, in whatever order with its own flush, and both nodes acknowledge it. `main1` is then destroyed, with or without having confirmed X. By (a), `dr` shows X.
`dr` is destroyed too, and the local standbys start. X exists on no disk, so by (b) they must wait for an operator.

**So exactly one case is a trade-off:** `main1` returns with its disk, and had sent F but not flushed it. A flush before each send would put F on that disk. It would add the primary's flush to every commit, where today it overlaps the round trip.

| Source | One flush | A commit takes today |
|---|---|---|
| `fio` on the benchmark machine's disk: direct writes of 64 KiB over written blocks, one writer | 0.18 ms; p99 0.58 ms | |
| The same with 80 KiB, and six writers on that disk | 0.51 ms; p99 1.44 ms | |
| [Six nodes on tmpfs](../measurements/time-breakdown.md) at 40,000/s | | 4.7 ms; slowest 1% 5.6 ms |

That suggests 4 to 11% more for a typical commit, plus the wait for the previous flush. It is an estimate; the variant was not measured. Both sites must fail in turn, and the second must lose its disks before any `main` node has fetched the tail.
No standby that meets the rule survives that, so promise 5 does not apply. The case stays a known issue.

**The wait when nobody has read X.** sitelog also waits then, because it does not record reads. The activation has published the outcome in etcd, and each gateway resolves its unknown writes at once. A program
that wrote to etcd before the first read of a tail could skip the wait on an idle cluster only.

## Writes without a monitor

A monitor is the only kind of server that talks to etcd, so here "without a monitor" means that no running server can consult etcd.

### Proof 3

**Premises.** (a) A failover needs only a recovery quorum, a monitor and etcd, and not the old primary (promise 5). (b) A disk can be emptied, or restored from a snapshot with a reboot. (c) Safety uses no clock.
(d) No confirmed write is voided without an operator while a disk holds it.

*The rule needs a rebooted node, an empty one, or one that is no voter.* Let Q be the voters that no longer answer with their listed tokens. If the other voters are no commit set, Q intersects every commit set, so it is a recovery quorum.

- Run A: the monitors stop. The nodes of Q reboot, lose their disks or stop, and the returning nodes connect to `main1`.
- Run B: the monitors keep running, cut off from every node but Q. By (a) they fence Q and activate the next epoch at L, and nothing that Q sends to another node meanwhile arrives. Then they stop.
  Each node of Q that rebooted in A is restored from a snapshot that precedes the fence, by (b). The others lose their disks or stop, as in A.

Every running node has the same disk and the same messages in both runs, and by (c) the time that B took tells it nothing. If `main1` confirms X after L in A, it does so in B, where etcd already holds an epoch that voids X.
So it must consult etcd first.

*The standbys return after a freeze.* This needs one more premise, which is the purpose of a freeze: (e) once etcd holds it, any one node with the committed log can take over, also after a reboot and without an operator.

- Run A: `dr` stops, etcd records the freeze, and the monitors stop. `dr` returns, and `main1` confirms X. Every host then loses power, and `main4` alone starts, from a snapshot that precedes the return of `dr`.
- Run B: the same, but `dr` never returns, so nothing is confirmed. `main4` starts with that same disk.

A monitor starts, and sees the same in both. By (e) it promotes `main4` in B, and so in A, where that voids X, against (d). So `main1` must replace the freeze in etcd before it confirms X.

**Without (e).** A program could let the standbys' return end a freeze, and demand a token or an attestation for each takeover from one. After the loss of a site, a power loss in the other would then wait for an operator even to serve reads.

**Nodes that talk to etcd** would end these waits while etcd is up and all monitors are down. Such a node contains a monitor, and a monitor on each node's host gives the same result today. It was not built,
because every node would need etcd's credentials, and a monitor has no state and can be started anywhere.

## Tests

`test_necessary_waits.py` and `ReceivedStandbysTest` check each wait, the remedy that `status` names, and that the remedy ends it. The [replaced tests](../audits/changed-tests-silent-failures.md#pinned-seeds-and-necessary-waits) are listed separately.

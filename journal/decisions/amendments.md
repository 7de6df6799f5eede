# Amendments: what the primary may change without etcd

[Views](guard-and-views.md) replaced this design in 0.4.0.

## Problem

Three cases stopped writes or a failover for as long as the fault lasted:

1. Both `dr` nodes had been down for 40 s, and the primary crashed. They were still voters, so `main1`, `dr1` and `dr2` were a silent
   commit set.
2. With the monitors down, `dr2` returned and `dr1` crashed. `dr2` was no voter, and only etcd could add it.
3. Without etcd, `dr1` and `dr2` restarted in turn. Neither could register.

## Options for the first case

| Option | Why not |
|---|---|
| Remove one dead voter | It gives a quorum, but the uncommitted tail can be neither copied to another site nor voided |
| Remove both, and write the exact commit LSN to etcd | Simple and safe, but `dr` could then return only through etcd. That turns a pause of `dr` during a monitor outage into a new stop |
| Write that LSN to the remaining standbys | Chosen |

The first two were rejected on paper. All three cases now use one message: a numbered amendment in every heartbeat, which a standby saves
before it acknowledges it. The heartbeat that clears a suspect carries the current amendment, so a node that lost one is no evidence until
it has it again.

## Why each is safe

**Freeze.** The primary confirms nothing more, and lets no standby confirm a read barrier, until half of the witnesses have saved the
end of the freeze. A recovery needs more than half of them fenced while they hold it. Those sets intersect, so at most one of the two
happens. etcd cannot end a freeze: a record that `store rebuild` takes from the nodes could bring it back. If the witnesses are gone, a new
epoch ends it. The witnesses [change by further freezes](../bugs/no-failover-with-outdated-freeze-witnesses.md).

**Added voter.** It counts once a commit set has saved it. Every recovery quorum contains the primary or a node of that set, so the monitor
learns of the voter and requires a quorum of the larger set. The same holds for each later addition.

**Admission.** Registration protects against a disk that has lost log or a promise. An admitted node is suspect until it has caught up, which
covers the log. For the promise, a commit set of *other* nodes saves the admission first. So no recovery had a quorum when the process
started, and any later one learns that the node's earlier reports are void. The start count is not raised: two registrars could give the
same count to two processes.

At first, losing `main` while an admitted `dr` node caught up needed a forced promotion. Comparing its log with etcd afterwards would
not do: a partial catch-up can hide a rollback. But the primary knows exactly what it has received from the node's earlier processes, and
ignores them from the admission on. So the admission carries that LSN, and a node whose log reaches it, with no other suspicion, is
evidence at once. It still serves no reads until it has caught up. The grant carries the current amendment, which the node may have lost.

## What cannot proceed

- **`dr1`, `dr2` and `main1` fail together.** The survivors cannot tell that from a cut behind which those three go on confirming.
- **`dr1` is down before `dr2` returns, and no monitor is active.** Suppose that the primary counted `dr2`, and confirmed X with `main2` and
  `dr2`. `dr1` may only be cut off, together with etcd and a monitor. It is the only voter in `dr`, so its report alone is a quorum, and it is
  promoted without X.
- **Both `dr` nodes restart together without etcd.** They may have promised a newer epoch behind a cut, which has confirmed writes, and then
  been restored from snapshots. The old primary would confirm with them. Only etcd, or a node that did not restart, shows the difference.

## The simulator

The oracle used to take the voters from etcd alone, and to require a report from every commit set. `AmendmentOracle` now derives from the
messages that were sent which additions a commit set has saved, and whether a freeze can still end. Two checks were added: no confirmation
beyond a freeze that a majority could still report, and no admission before a commit set has saved it. Five mutations remove the new guards.

It found one bug in the first version: a node on another cluster's directory was admitted, because the request did not name its cluster.
A directed scenario found that a frozen, silent primary was never replaced, since the unreachable `dr` voters "might be acknowledging".

A review (model-labelled) found two more:

- Any live standby was added as a voter, even an empty one. A loss of `main` then waited for its whole catch-up.
- An admitted process kept its start count into later epochs, in which no amendment superseded an older process of the same node. An
  admission now ends with its epoch.

The black-box check (seed 210) found that a monitor without etcd looks active for seconds. The primary began a removal that never finished,
and did not add the standby again. A request that is unanswered for 0.3 s now counts as having no monitor.

Of seeds 0 to 11,999 on 8dba8c2, seed 3334 was blocked by a commit set of suspects that included an added voter. That is right, but the check
of progress took its voters from etcd alone. It now takes the oracle's.

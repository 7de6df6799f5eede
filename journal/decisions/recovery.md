# Recovery: one plan function, recomputed at every event

## Problem

The design describes recovery as six steps with a rule for failures in between: if a monitor, candidate or log source
fails, start again after 2 s without progress. Written as a state machine with a stored candidate and source, each
step needs its own handling of each death, and the probe ("do not start a recovery that cannot finish") becomes a
second copy of steps 4 to 6.

## Options

1. A phase machine that stores its choices and claims a new epoch when stuck. Not built.
2. A pure function from (record, current reports, operator's request) to a plan or a reason, called at every event.

Chose 2. Each evaluation is valid by itself: it has its own quorum, and its end LSN is the longest log among that
quorum. So nothing needs to be remembered, and a dead candidate or source just drops out of the next plan, with no
2 s wait and no new epoch. The same function, fed heartbeats instead of fence reports, is the probe, the check of an
operator's request, `--dry-run`, and the "failover available" line of `status`. Its error text is the reason that the
operator sees.

The fence is not a message of its own either: it is the claimed record. A node's promise is its stored record's
`fence_epoch`. A late fence is then simply an older record, and the one version check rejects it.

## Where this departs from the design, and why

**Void the tail when the old primary itself reports.** Step 6 needs the chosen log on a commit set or outside the old
site. With `dr` destroyed and an unconfirmed tail on `main1`, neither is possible, so `member add` of a new remote node
could never finish: the new node is not a member until the activation that waits for it. If the epoch's own process
reports, its commit LSN is exact, since no other node can know a higher one. The new epoch may then start there. It is
used only when the longest log cannot be activated promptly.

**A suspect is the last choice for primary.** The design clears a suspect when it is activated. If it loses power
after etcd's write but before it hears of it, the new epoch has a suspect primary, and possibly only suspect voters,
and nothing can ever prove a quorum. For the same reason a `received` standby clears its "may have acknowledged
unflushed log" flag before it reports, and a node that registers at epoch 0 is not suspect although it is empty.

**Voter changes are not saved on the nodes.** Saving the record is a file sync and a directory sync on the core
thread, at just the moment when a standby has died and the gap should stay under 20 ms. No promise depends on the
saved voters. The one reader is `store rebuild`, which takes the live primary's voters if it has them, and otherwise
all members: a superset only makes the quorum stricter.

**Other state changes are synchronous.** An ordered queue of disk operations with completions was the alternative. It
would add a "waiting for the disk" state to every transition, to protect a node whose disk is stalled, which can do
nothing useful in a new epoch anyway. Clients are told of a demotion before the disk is touched.

## Found by an independent review (model-labelled)

The simulator had passed all of these. It requires writes to resume only after the faults end, and it runs one process
for each name. `tests/unit/protocol` covers them.

- **The longest log can be out of reach.** A primary that reached the monitors but no standby was fenced, its tail was
  chosen, and no node could fetch it until the cut healed. The plan now follows the connections between nodes. Any
  quorum of reports is valid by itself, so it may also leave out the longest ones.
- **A void tail hid a rollback.** The log's end was compared with the monitors' observation before the truncation.
- **A second process under one name.** The old one was rejected only by a primary or monitor that had heard the new one.
  The record now carries the start counts, and monitors check them against etcd. The old process restarts rather than
  exits, so that the node heals when an accidental second process is stopped.
- **A store that stops applying** filled the tail, and the primary answered `BUSY` for ever while it reported health.
- **A checkpoint copy that a forced promotion voided** could still replace the node's valid log.
- **A stalled stream restarts, and the source repeats a window.** If that took over 2 s it looked like another stall.
  Duplicates now count as activity. One frame that needs over 2 s on the link still causes restarts.

Left as it is: a forced promotion resets any node whose log passes the cut. If the longest holder dies in the
milliseconds when the new primary has received more than it has reported, that includes the new primary. Its data is
then in `aside-<time>/`.

## Wrong guesses

- "A primary that has not committed for `failure_timeout` may be replaced as soon as another node could commit." On
  real processes this fenced a healthy primary 12 to 28 ms after a long cut healed, in 2 of 2 runs: some standby
  reconnected to `dr` a few milliseconds before the primary did. A better plan must now persist for 1.5 s. That runs
  inside the timeout, so it adds nothing to a real failover. The simulator missed it because a needless failover
  violates no promise.
- "The site-loss rule can be withdrawn when the current primary's voters meet the normal rule." The simulator found 5
  runs in 90,000 that kept the weak rule for ever, with rules such as `MAJORITY OF site(a) AND ALL OF remote`, which only a primary
  in another site can meet. The primary now moves in that case, and only in that case.
- "Heartbeats can stand in for reports unchanged." Under load, one node's heartbeat shows a commit LSN beyond the log in
  another's older heartbeat, which would make the probe refuse a switchover at random. Found by reading; the probe
  clamps the commit LSN while the primary is committing. Real reports are never clamped.

## A failover across a congested link

The black-box check capped the link at 10 Mbit/s under 11 MB/s of log and killed the primary. No write was confirmed for
36 and 38 s, although the 10 MB tail needs only 8 s. There were two causes:

- Every member of the other site fetched the tail across the link, so four copies shared it. Now one member of each site
  fetches and forwards. The relay stays fixed, because a new one would repeat the bytes in flight. It is replaced if it
  fails or is more than a window behind, and relays are dropped after 10 s without progress.
- A stream restarted after 2 s without a whole message, and each restart queued the same bytes again behind the first
  copy. TCP loses nothing without a reconnect, which restarts the stream anyway, so the timeout is only a safety net.
  Across sites it is now 10 s, unless the source has refused the request. A doubling timeout was the alternative, but
  its first restart already doubles the bytes.

## A suspect is the only possible primary

Simulator seed 88694 on e8e0b69 has three nodes in one site and the rule `ANY 2 OF (node1, node2) OR ...`, so only `node0` can meet the
rule as primary. `node0` restarts with a damaged log and is suspect. The other two hold every confirmed write, yet no recovery started:
"the log up to LSN 61575 cannot be copied to a commit set or to another site". Nothing is lost.

`rank_candidate` puts "not suspect" before "can meet the rule", so it chose `node1` or `node2`. That plan cannot be activated, and no other
candidate was tried. It was the only failure in 720,000 seeds. Swapping the two criteria would prefer a host that has just failed in
ordinary failovers too. So the planner tries the other candidates only as a last resort, under the same condition for activation.

## Removing the only remote holder

The black-box check (seeds 301 and 303) paused `dr2` for 0.5 s, removed `dr1` and destroyed `main`. No member held the last confirmed writes.
The request was checked against heartbeats, in which `dr2` was still healthy, and step 6 accepts log that is "known to be committed",
although the node that made it so was leaving. Fresher heartbeats would only narrow the race, so both changes use the fence reports:

- A request that was accepted on the condition that writes continue is activated only on a commit set of the new epoch.
- Without a commit set, a reachable node cannot leave with committed log that no remaining member of its site has.

Removing an unreachable node is still the operator's statement that its log is not needed.

## Paused timers

A process that noticed its own pause restarted its timers, so that it would not blame a peer for the silence. One that paused more often than `failure_timeout` therefore never
detected anything. The first remedy (3482fdc) made such a monitor give up the lease. It was wrong twice: the flag was missing from the monitors' heartbeats, so when all were pausing each
deferred to the others and none was active; and a standby's timer had the same defect, so a pausing commit set hid a silent primary. The independent audit found the first with every monitor
stopped for 700 ms of each 4 s: no failover in 46 s.

Now a pause is left out of the timers, which move forward by its length. The same audit run fails over in 6.6 s. Five simulator cases failed on all four seeds before. The lease still moves
to a monitor without pauses, because one that runs a tenth of the time would need ten timeouts. The 1.5 s for which another node must look better than a live primary [add up across pauses](../bugs/monitor-pauses-prevent-replacement-of-live-primary.md).

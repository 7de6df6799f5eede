# The guard, and views in place of voters and amendments

## The problem

Release 0.3.0 committed as soon as the rule held. `main1`, `main2` and `dr1` were then a commit set, so after they failed together the three
survivors could meet the rule but [not prove that they had every write](../bugs/no-failover-three-survivors.md). The journal called that wait
necessary. It is necessary only if a commit may not wait for more standbys than the rule names.

The primary also changed its quorum in four ways: voter requests to etcd, added voters, admissions and freezes with witnesses
([amendments](amendments.md)). Each had its own intersection argument, and their combinations caused most of the voter bugs of 0.3.0.

## The guard

| Option | Verdict |
|---|---|
| Wait for every in-sync voter, as Kafka does | Rejected on paper. One silent standby stops writes until etcd answers |
| Raise the default rule to three standbys | Rejected on paper. It fixes one rule, and stops writes with two standbys left |
| Commit only when no takeover set of healthy standbys lacks the write | Chosen. One failed standby is never a takeover set, so it delays nothing |

`ViewQuorum::compute_commit_lsn` first asks whether the successors that lack the rule's LSN block. That is one cached lookup. Only if they do,
it sorts them and searches for the shortest blocking prefix. A takeover set is tested with one primary from each class of interchangeable nodes.

Time for one call with random LSNs, which defeats the cache of a large cluster. Each figure is the best of seven passes on a loaded machine.

| Layout and rule | The rule alone, ns | With the guard, ns |
|---|---|---|
| 4 + 2, default | 64 | 116 |
| 4 + 2, default, `site_loss_rule` | 64 | 121 |
| 32 + 32, default, `site_loss_rule` | 3,002 | 6,134 |
| 8 sites of 8, `ANY 4 SITES OF remote`, `site_loss_rule` | 167 | 2,729 |
| 64 sites of 1, `MAJORITY OF standbys` | 1,705 | 2,810 |

`site_loss_rule` applies within sites that cannot meet the normal rule. The maximal such sets of sites are exponential in number, so they are
enumerated only for up to 8 sites. With more, every set that meets `site_loss_rule` counts as a takeover set. That makes commits wait for more
nodes, and keeps the guard's three properties, because the coverage is tested separately.

A cost that grows with the cluster: under the default rule, any three standbys in two sites are a takeover set. So with 64 members a commit waits
for nearly all of them, and three simultaneous failures need etcd. A rule such as `MAJORITY OF standbys` avoids that.

## Views

`OpenViews` holds what is needed for safety, and has no clock. `ViewPolicy` holds every timer, and may propose any view.

**One row for each standby, not one for each token.** The model keeps the acknowledgements of every token. The code keeps those of the last
token, and counts the row in a view only if the view lists that token. Forgetting an acknowledgement is always safe, and the listed token of an
older view cannot acknowledge again.

**Views name their nodes.** Bit masks would be smaller. But `store rebuild` and `status` read views without the configuration of their epoch, and
a heartbeat carries a view only until its standby has saved it.

**Eligibility needs no list of past views.** "Eligible in etcd's view and in all later ones" is one number for each member: the sequence since which it has been eligible.

The policy differs from the design in five points. None affects safety.

| Design | Code | Why |
|---|---|---|
| A standby that lags by 0.3 s stops being a voter | It stops being a successor. It stays a voter up to `max_voter_lag` | A lagging standby still reports to a recovery, so it costs no failover. As a non-voter, it would need etcd to replace a failed `dr1` |
| A standby is listed once it is within 0.15 s | A voter within 0.5 s, and a successor within 0.15 s | On a route that is 0.2 s longer than the commit's, a rebooted standby would never be listed, and never serve reads |
| A view lists the identities of the voters | It keeps those of former voters too | The freeze of a clean stop has no voter, and `store rebuild` looks for each token in the newest view |
| A standby that is silent for 0.3 s stops being a voter | It stops being a successor, and a voter after 0.6 s | See the bugs below |
| Silent for 0.3 s | Or for three heartbeats, if that is longer | An idle standby acknowledges once in each `heartbeat_interval` |

A freeze now comes 0.6 s after a site falls silent, and came after 1.3 s. If the refusal of writes followed the view, a pause of 0.7 s would
newly answer `NOQUORUM`. So writes are refused at once only if the healthy standbys cannot meet the rule, as before, and otherwise after the
views have blocked them for a second.

A pause of the primary under 0.5 s is not reported to it, and would make every standby look silent. `ViewPolicy` therefore counts at most
0.1 s between two of its updates.

## Replication

A site that every commit set of an open view needs gets the commit priority and two copies, and its frames are not collected. Under the default rule that is
the primary's site with `site_loss_rule`, or with a `dr` node down. Otherwise two `dr` acknowledgements replace the local ones, and nothing changed.

With two copies for three local standbys, one still forwards to another. If it stalls, both lack the log, and commits need two of the three.

| Option | Verdict |
|---|---|
| A direct copy for each standby that could block | Not built. It adds 80 MB/s to the primary's sends for a fault that resends already bound |
| The existing resend of overdue chunks | Chosen. At a simulated 80 MB/s, `StalledStandbyTest` bounds the one gap at 20 ms, and every later gap at 2 ms, for each of the five standbys |

### What the guard costs

The targets were a p99 at most 0.3 ms above that of 0.3.0, and one gap of at most 50 ms for a failed standby. These are alternating runs of 4 s at 40,000/s on one otherwise
idle machine, on d4aec3f2, which has the release's other changes too. The first row is from 458424c, with runs of 7 s.

| Case | p99 of 0.3.0, ms | p99 with the guard, ms |
|---|---|---|
| tmpfs, default | 5.91, 5.50, 5.89, 5.81 | 5.51, 5.34, 5.80, 5.73 |
| Disk, default | 9.29, 6.55, 6.76 | 7.49, 6.81, 7.44¹ |
| tmpfs, `site_loss_rule` | 6.74, 5.42, 5.94 | 5.57, 6.42, 46.7¹ |
| Disk, `site_loss_rule` | 7.09, 6.59, 6.68 | 6.71, 7.97, 13.97¹ |

¹ This round had 11.6 s of stolen CPU time.

The first row meets the target. In the others the medians are 0.5 to 1.3 ms higher, which is within the spread of the runs, so the target is neither shown nor refuted there.
With `site_loss_rule` all nodes together used 4.05 to 4.3 cores instead of 3.3 to 3.5; the second local copy and the end of its batching are the likely cause. The gap with a paused `main2`
or `dr1`, and with a paused `main2` under `site_loss_rule`, was 5 to 8 ms in both builds.

A variant that keeps the batching used 3.4 to 4.0 cores against 4.0 to 4.9. Its p99 is untested, because those runs had 3 to 20% of stolen CPU time, so it was left out.
It deletes the last statement of `LiveStream::update_topology`.

### The second copy on a nearly full link

`BottleneckTest` requires a p99 under 10 ms at 650 Mbit/s on a link of 750. It failed with 10.16 ms when the frame header grew by 8 bytes. With nine record sizes from
32,400 to 32,600 bytes, p99 was 9.3 to 11.1 ms, and under 10 for only two. So the old pass was luck, and restoring the old size would have hidden that.

The cause is the retry of the second copy: its queue grows until three acknowledgements show it, and drains at 100 Mbit/s. Now an attempt that follows a failed one ends
as soon as even the best path has a queue, within its first 25 ms. The same nine sizes give 8.4 to 9.4 ms. Applying this to every attempt was rejected on paper, because a pause
of the primary delays every path too. All figures are simulated; the change was not measured on a real link.

## Bugs in the unreleased code

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `LongRouteTest`, seed 11 | Two healthy standbys stopped being voters when their routes grew by 0.2 s | That step and the 0.1 s between acknowledgements are a silence of 0.3 s | A voter is removed after 0.6 s. A successor still goes after 0.3 s, which costs nothing |

# When a site counts as lost, and which monitor acts

## Problem

`site_loss_rule` applied once no monitor that the active one heard had reached *some* site for `site_loss_timeout`. Three runs on
real processes showed what is wrong with that:

1. The active monitor was cut from `main` and heard no other monitor. When `main1` crashed, it promoted `dr1` under the weak rule,
   although `main2` to `main4` replicated. It kept that rule, because the withdrawal also used its own view. A later loss of `dr` lost 877
   transactions.
2. With a third site long down, a 3 s pause of `dr` weakened the rule.
3. `rule set` of the normal rule reported success, and the same recovery chose the weak rule again.

## Decisions

**Nodes are witnesses.** Each node sends a keepalive to every other member, and reports each member's silence. The transport's
`connected_peers` would have needed no new message, but a session times out 1.5 s after the silence begins, which would add that much to
the gap. A node's silence starts when it registers, so a node that has just started is no evidence. A pause of the node is subtracted
rather than restarting the time, or one node with repeated pauses would block the rule for ever.

**The rule must need the lost sites.** The condition is that no remaining member, as primary, could meet the normal rule with every node of
every remaining site.

**The withdrawal follows the primary's voters,** whether or not the monitor reaches them.

**An operator's rule suspends the weak one,** by a flag in the configuration. It ends when that rule is met, with an epoch of its own, so
that `history` shows it. Removing `site_loss_rule` was the alternative; the next site loss would then have found it missing.

## A site that returns empty

In seed 9550 of the [fault check](../audits/promise-audit.md), `dr` was destroyed and its nodes restarted empty after 7.5 s. They were heard, so the site was not lost, and writes waited 30.3 s for a copy of 4.2 GB. At 3 TB
that is two hours. Had the operator left them stopped for 3 s more, writes would have resumed at 10 s. A supervisor that restarts nodes at once made this the normal case.

| A node counts as lost while it | Result |
|---|---|
| Is suspect | An unclean restart at level `received` makes a node suspect, with nearly all its data. Not built |
| Lags, or is no voter | A slow link would weaken the rule. Promises 1 to 4 win over 5. Not built |
| Copies a checkpoint | Misses an empty node that replays the log from its start, and the catch-up after the checkpoint. Not built |
| Has not caught up since it started with an empty log | Chosen. The flag is in the state file, because installing a checkpoint restarts the node |

The time runs from the node's last status *with* data, not from its return. Otherwise four nodes that return 9 s apart would add up to 46 s. A small database is still copied before the timeout, and nothing
is weakened. A monitor that had not heard the site directly can act earlier than the timeout, but only once no node of the site has any data. An unregistered node does not count: every node of a new cluster is empty.

Two of the four new scenarios in `site_loss_rule_test.cpp` failed before; the others check that one intact node, or a finished catch-up, prevents the weak rule. The oracle learns of an empty start from the simulated disk.

**The first fix (9addf17) was incomplete,** and the auditor's new group `empty-site` still waited 38 s. With 50 MB of log, an empty node is within `max_voter_lag`, so the planner saw no need for the weak rule,
although the copy over 8 Mbit/s took far longer than the timeout. All my tests had lowered that limit. The planner now asks whether the normal rule can be met without the empty nodes.

Still a wait: a site whose only reachable node has old data, and catches up or rebuilds.

## A monitor that holds the lease and cannot act

A monitor resigned only for a better one that it heard, so one that reached etcd and nothing else kept the lease.

| Option | Result |
|---|---|
| Resign without a recovery quorum | If no monitor has one, none is active: nodes cannot register, and nobody can force a promotion. Not built |
| Resign for a while, then campaign again | The same for part of the time. Not built |
| Nodes relay the monitors' status | Fails for a monitor that reaches no node. Not built |
| Monitors publish what they reach in etcd | Chosen: every monitor that could take over reads etcd. It costs one write a second on an idle cluster, which a loaded one made already |

Those entries also show that a site is alive, so a cut between the data sites weakens nothing while both reach etcd.

Wrong guess: two monitors that write once a second rarely collide. Their periods are equal, so one compare-and-swap failed every time, in
3 of 4 seeds. A monitor now writes again after the read that shows its failure.

## The simulator

`RuleOracle` records every delivered message, and checks at each weakening that the monitor and the new epoch's nodes had heard nothing
from the sites that the rule lacks. At first 400 seeds contained no weakening at all, because some survivor always restarted within the
timeout. Some seeds now have fewer faults and more lost sites, which gave 48 epochs under the weak rule in 600 seeds.

An oracle now ends the process with its own exit status, and only that status counts as catching a mutation. Every mutation was still caught, the
last at seed 1606. `late_fence` crashed 8 seeds, and `skip_registration` one, before an oracle reported it.

# A deposed primary confirmed a transfer after a forced promotion

**Who found it.** A model-labelled tester of the request history reproduced it from a known issue.

**How it showed.** A partition left `main` and dr1 committing, apart from the etcd majority. `promote --to dr2` succeeded although the command's host reached the primary,
whose next confirmed transfer was lost.

**Cause.** A forced promotion skips the recovery quorum, so it fences no commit set, and nothing looked for the old primary.

**Fix.** The command asks every node and monitor that it reaches. It refuses if one shows a primary that commits, or a running commit set of which the active monitor reaches no node,
because that one may commit again. The active monitor refuses, at the check and again before the activation, while it sees the primary commit or ignore the fence, or while a
node or monitor hears a primary that it does not. It also refuses while another monitor outranks it, which covers one that it knows only through etcd.

**Failed attempt.** Refusing for any primary that the active monitor does not reach blocked the promotion after a site was only cut off and could never commit.

**What cannot be fixed.** Let a whole commit set, with its clients, be cut from everything else, and compare two executions:

| | Beyond the cut | The commit set must |
|---|---|---|
| A | The monitors, etcd and the other nodes are down | Go on confirming: commits depend on no monitor and no etcd |
| B | An operator forces a promotion | Stop confirming |

The commit set receives the same messages in both, so it acts the same. The other side, in turn, cannot tell B from the destruction of that commit set, which is the case
that the command exists for. So one of three must go: the forced promotion, commits without the control plane, or this promise in B. A lease would give up the second, stop
every commit during an etcd outage, and make safety depend on clocks. The promise therefore keeps its assumption: nodes that nothing reaches, and that an operator declares
destroyed, are stopped.

**Cost.** `promote` takes up to 2 s longer if hosts are silent. It no longer replaces a primary that commits; `switchover` does.

**Outcome in 0.4.0.** The operator must name each such node in `--destroyed`, so execution B needs a false statement, and is an assumption of the guarantees.

**Tests.** `test_promotion_is_refused_while_the_command_reaches_the_primary`, and `test_nodes_that_were_wrongly_named_as_destroyed_are_deposed_once_they_are_reached` for the end of execution B.

**Review.** A model-labelled review, by reading, agrees only for this design. A lease of the primary, which `promote` waits out, would fix it, but commits would then need etcd.

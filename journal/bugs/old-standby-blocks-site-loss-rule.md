# A standby that returned with old data kept `site_loss_rule` from applying

**Who found it.** It was a documented limit, which a model-labelled tester of the request history showed.

**How it showed.** `dr1` was destroyed, and `dr2` started 120 MB behind over a link of 16 Mbit/s. Writes resumed after 66 s; with `dr2` left stopped, after 6 s.

**Cause.** Any message of a node with data ended its loss, although it could confirm nothing until it had caught up. The planner also counted it as ready for the normal rule.

**Fix.** A process is *behind since its start* until its log reaches a commit LSN that a heartbeat carried within the last second, or it becomes the primary. Its keepalives and statuses say so,
and count like those of an [empty node](site-loss-rule-starts-early.md). The monitor applies that only while the node reports less log than is known to be [confirmed](site-loss-rule-starts-for-current-site.md). An epoch that
would start `site_loss_rule` waits up to 1 s for such a node to fetch the log, so a short gap weakens nothing.

**Why it is safe.** The quorum, the choice of the log and the commit path are unchanged, so only the start of the weaker rule needs an argument.

- The only messages that stop counting are from a process that was started and has not caught up. Had it stayed stopped, they would not exist. Every other contact counts as before,
  including those of the node's earlier processes. So the rule applies no sooner than with that node stopped.
- A slow link sets no flag: only a start does, and a process that has caught up once counts until it ends.
- After a power loss, every node is flagged and no primary can clear that. But a node that holds the committed log counts, and the normal rule left one in each required site.

**A failed attempt.** At first the rule was still withdrawn as soon as the node was a voter, which it becomes within half a window of the commit LSN. On a slow link its site was then lost
again at once. The withdrawal now waits for the same condition.

**Rejected.** Remembering on the monitor that a node was lost fails if the monitor reaches the witnesses of a later contact only afterwards. An estimate of the copy's duration would
let a slow link weaken the rule.

**Left as it is.** A standby that returns from a pause or a cut, without a restart, ends its loss at once: it cannot tell whether the others heard it meanwhile. A restarted node also counts its
start as a contact with every member, so the timeout for the rest of its site runs from that start.

**Cost.** Two message fields. Writes may be confirmed under `site_loss_rule` while a restarted standby catches up, where they used to wait.

**Tests.** `OldStandbyTest`. `RuleOracle` derives from delivered acknowledgements and heartbeats which processes have caught up. It catches the mutations
`weaken_for_current_standby` (seed 250) and `weaken_for_slow_standby` (in `OldStandbyTest`).

# Rare failures in new simulator seeds (open)

**Who found them.** Seeds 3000000 to 3019999 on commit 31bb33cb, the first long run after the recovery's last fixes. 19,996 passed. The fourth failure was a
[missing directory sync](../decisions/repair-in-place.md), which is fixed. In none of the three was a confirmed write lost.

| Seed | How it showed | What is known |
|---|---|---|
| 3002031 | The recovery stayed "in progress", and `status` named no remedy | One frame had no intact copy, and the only store that had applied it was corrupt. That node still reported the log beyond the frame as verified, so the others tried for ever to copy its checkpoint. The wait is necessary, but the monitor should advise a forced promotion |
| 3004062 | The monitor advised a forced promotion, although the oracle found the members able to recover | Four of six nodes were empty, and one of the other two had damage that no member could supply. Not diagnosed: the oracle may be wrong |
| 3007941 | An epoch applied `site_loss_rule` although a node had heard the lost site within `site_loss_timeout` | A switchover had claimed that epoch 0.45 s after the primary's site was cut off, and it was activated about 2.4 s after the cut, which was the timeout. Not diagnosed: the margin is unknown, and the oracle may be wrong |

A later run from seed 4000000 on 17d83bd6 was stopped before its end, after one failure. In seed 4005541 a forced promotion voided log from LSN 63408, and a node whose log was
trimmed up to LSN 77141 then failed to start with "cannot truncate at lsn=63408, below start_lsn=77141". It should move its data aside, as the nodes whose stores had applied that log did.

Any change of the protocol's timing changes what a seed does. The first two seeds pass on later commits for that reason alone, so replay them on 31bb33cb, and write a directed test for each.

**Test.** `simulator_open_seed_3007941` and `simulator_open_seed_4005541` are expected to fail. The other two have no test yet.

# A monitor's first record started `site_loss_rule` at once

**Who found it.** Simulator seed 27011005791 on 0.4.0. The product was wrong.

**How it showed.** The only node of a site had restarted with every confirmed write and a full disk. The monitor had heard it 44 ms earlier, and weakened the rule.

**Cause.** A restarted node counts as heard if its log reaches the confirmed LSN. A monitor can judge that only with etcd's record, so it counted none of the statuses that arrived without one. It then got the record between two statuses, and saw the whole time as silence.

**Fix.** Without a record, each status of a node that is not empty counts. So a monitor that has never read etcd errs towards the normal rule. The cost is up to `site_loss_timeout` after its first record, as after its start.

**Test.** `RestartedSiteWithEveryWriteIsNotLostWhenTheFirstRecordArrives`. The seed passes with this change on 0.4.0.

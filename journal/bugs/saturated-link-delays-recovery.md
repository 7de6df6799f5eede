# Statuses queued up on a saturated link, and the monitor acted on old ones

**Found by** the black-box check (`availability`, seed 20001, once). A model-labelled fixer reproduced it.

**Symptom.** `dr` returned empty behind a link of 8 Mbit/s, which its rebuild saturated, and the active monitor was in `dr`. No write succeeded for 38 s.
With 100 clients that read from the primary, there was none in 45 s, and the claim came after 36 s. With 32 or fewer, writes resumed after 11 s.

**Cause.** A primary that cannot commit needs a monitor to confirm each read barrier. It sent every monitor a status of about 1 KB for each barrier, up to 2,000 a second,
and another on each tick while a barrier waited. The connection got its share of the link, 70 KB/s or so, and the rest queued up. Old statuses kept the primary reachable, and said that `dr` had been heard lately, which
delayed `site_loss_rule`. The report to the fence then waited in the same queue, and was needed because [the freeze had ended](empty-standby-ends-freeze.md).

**Fix.** A monitor gets an extra status only after it has granted the last barrier that it was sent. During a freeze, a barrier causes no heartbeat to the standbys, which cannot confirm it.
The run with 100 readers resumed writes after 10.4 s, and the primary sent that monitor 0.3 MB instead of 5.5 MB.

**Rejected on paper.** One request in flight for all monitors: the nearest one would set the rate for the slowest.

**Cost.** While the rule cannot be met, a read can wait for two exchanges with a monitor instead of one, and a lost request is repeated after a heartbeat instead of a tick.
The periodic statuses still need about 10 KB/s on each connection.

**Test.** `StatusBacklogTest.ReadsDoNotDelayTheSiteLossRule`.

# Two wrong clocks of six moved log time ahead when a site's hosts returned one by one

- **Found by** a model-labelled tester of [the first fix](log-time-follows-two-wrong-clocks.md), before its merge.
- **Showed** after a power cut of the site with the four right clocks. One host returned first, the cluster resumed with three nodes, and log time jumped a day ahead.
- **Cause.** After its timeout, the primary took the median of the clocks that answered.
- **Fix.** Log time goes only as far as half of all members' clocks, or the slowest clock if fewer answer. See [the decision](../decisions/log-time-median.md).
- **Cost.** While half of the nodes are down, one slow clock lets late writes through.
- **Test.** `NoMinorityMovesLogTimeAheadWhileACorrectClockAnswers`.

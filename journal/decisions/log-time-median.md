# Log time follows the median of the standbys' clocks

**Problem.** One site's time source makes several clocks wrong together, and that site's standbys answer first. Log time [jumped ahead](../bugs/log-time-follows-two-wrong-clocks.md), [accepted late writes](../bugs/late-settlement-with-two-slow-clocks.md), and [ignored the standbys' median](../bugs/log-time-trails-median-of-standbys.md).

**Invariant.** No frame is stamped while a missing report could change its time, unless no such report can be expected.

`LogClock` computes the time twice: with every missing clock far behind, and with every missing clock far ahead. If the results agree, the reports suffice. If all clocks are right, a majority of the members does, so a dead minority delays nothing.

Otherwise the primary waits until the standbys that answer could commit a frame, and until 1 s has passed since the last new clock. It then uses the clocks that it has.
It skips that second if those clocks agree, and each missing standby refuses connections or has missed three keepalives.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many reports? | As many as determine the median | A fixed majority: the two wrong clocks are most of the first three. All: each failover would wait for its dead primary |
| While no frame could commit | No timeout runs, and no clock is forgotten | A plain timeout: a partition leaves one site alone with its clocks, and its frames commit when the link returns |
| Standbys that are down | Keepalives from before the epoch show them | Only refused connections, which was the first attempt. When three of six hosts lost power, the simulated gap grew from 0.35 s to 1.35 s, and `FastFailoverTest` failed |
| Who may raise log time above the primary's clock? | A majority of all standbys, or of all clocks that count | The median of the standbys that answer: with two nodes dead, two wrong clocks of six would move a correct primary ahead for good |
| How far ahead may an undetermined time go? | As far as half of all members' clocks, or the slowest clock if fewer answer | The median of the clocks that answer, which was the first attempt: [two wrong clocks were most of three](../bugs/staggered-site-return-moves-log-time.md). Always the slowest: one slow clock and a dead minority would let late writes through |
| Clocks in the keepalives between all members | Not done | It would save the round trip, but a node that has just started needs the wait anyway |

## Cost

- In the default layout, the first frame of an epoch needs a report from the other site. That is one more round trip between the sites.
- If the clocks that answer disagree, and a silent standby would decide between them, the first frame waits 1 s.
- With an even number of members, the standbys' median decides a tie. Earlier, the slower half won. So in a layout of two equal sites, a site that is ahead now moves log time, for good.
  The primary gets the same reports as when [its own half is behind](../bugs/log-time-trails-median-of-standbys.md), so no rule is right in both cases.
- While half of the nodes are down, one slow clock lets late writes through. Release 0.4.0 tolerated that clock, and followed two that were ahead instead.

## Limits

If half of the clocks are ahead, or all that answer, log time follows them. It [cannot go back](../bugs/log-time-stays-ahead-after-correction.md) afterwards.

With nodes down, slow clocks can win. If three of six answer, one slow clock beside two right ones looks exactly like one right clock beside two that are ahead. The slower reading is chosen, because only the other error is permanent.

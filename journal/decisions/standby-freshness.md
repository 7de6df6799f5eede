# What bounds a read on a `replayed` standby

**Problem.** Reads were bounded by the replayed log. But a standby acknowledges log before it replays it, and [another clause](../bugs/at-replayed-clause-allows-stale-read.md) or [an earlier rule](../bugs/standby-set-to-replayed-serves-old-value.md) counts that.

**Invariant.** A read reflects each confirmed write below `Reader::get_max_acked_lsn`, which is at least every LSN that the node has acknowledged at any level.

| Bound | Verdict |
|---|---|
| The end of the log | Chosen. It needs no new state, and no knowledge of the rule or its history |
| The LSN of the last acknowledgement | The core thread would have to publish it before each acknowledgement. It is almost always the flushed LSN, so few reads would gain |
| The replayed LSN, where no clause counts a lower level | It needs the levels of every earlier epoch. This reasoning caused both bugs |
| Acknowledge nothing before the replay | It changes what a rule means, and a paused replay would stop commits that do not ask for it |

If the replay has reached that bound, the tail shows which keys are affected, and a read of other keys does not wait. A standby normally replays small frames as it receives them, so this is the usual case.

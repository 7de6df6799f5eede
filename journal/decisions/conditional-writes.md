# Conditional writes and log time

## The problem

Two known issues gave wrong answers, and no change to a client could end either.

- A proxy delivered [the timed-out write of a program that had ended](../bugs/proxy-runs-write-of-ended-program.md), and undid its successor's `ACCOUNT.UPDATE`.
  The node receives the same bytes as from a program that is alive, so the write must carry more: a deadline, or the state that it expects.
- On a shared JavaScript client, [one task's `EXEC` ended another's `WATCH`](../bugs/shared-client-loses-watch.md). Two guards in the client refused correct programs.
  The cause is that `WATCH` keeps its condition on the connection.

So each condition now travels inside the request: `BEFORE`, `IFEQ`, `IFVERSION` and `CHECK`.

## Invariants

1. A write with a deadline is logged only in a frame whose time is below it.
2. Log time never decreases along a history.
3. `EXPIRED` is sent only once a frame whose time has reached the deadline is committed.

Together: after `EXPIRED`, no copy of that write can take effect on any later primary.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does `EXPIRED` wait for? | The commit of the open frame, which is appended even if it has no record. A flood of late writes adds one empty frame for each batch | A read barrier. It proves that the epoch was current, but not that the successor's clock has passed the deadline |
| Where does a successor find the last log time? | The highest time of any replayed frame. The store's state has it for the applied log, so checkpoints and backups carry it | Reading the last frame at the promotion: that blocks the core thread, and the frame can be damaged while the store is intact. A meta key in each frame: about 25 bytes a frame and one more row on every standby |
| Do frames of 0.3.0 count? | No, so log time can step back once, at the upgrade | Nothing bounded their time, and one wrong clock in the past would have expired every deadline for good |
| Which clock bounds the primary's? | The standbys' clocks in their acknowledgements, held as offsets from the primary's steady clock | Offsets from its wall clock: a jump of that clock would move the bound with it |
| Which sample of a standby counts? | The highest of the last 5 to 10 s | The newest. A primary that resumes after a pause of 3 s first reads acknowledgements that are 3 s old. Its log time would trail by 2 s, and it would accept exactly the late writes that a pause produces |
| Which median, for an even count? | The upper one for the upper bound, and the lower one for the lower bound | One median for both: with two standbys, one wrong clock would then move log time |
| A primary whose clock is behind | Log time trails the median by at most 1 s too | Only the upper bound. A primary that is a day behind would accept every late write |
| Before the first acknowledgement of an epoch | No frame is written. A commit needs that acknowledgement anyway | The primary's own clock: the first frame would be unbounded |
| A large `MSET` or `DEL` with a deadline | It is executed in slices, and the deadline is checked at its commit | No slices: such a write would stop payments for its whole duration |
| A failed `IFVERSION` | The error `CONFLICT`, which names the current version | Nil, as for `IFEQ`: programs that expect a position would ignore it silently |
| The account's `version` on disk | A trailing field that is left out while it is 0 | A fixed field: 2 more bytes of log for every transfer |
| `BEFORE ... EXEC` | Not offered. All commands of a transaction share one log time, so a deadline on each has the same effect | Client libraries send `EXEC` themselves, so few programs could have used it |

## Bugs before the release

| Found by | Bug | Fix |
|---|---|---|
| A model-labelled tester | With one clock a day behind, writes succeeded 2.8 s after their deadline. The new primary wrote its first frame after one acknowledgement, when it knew two clocks and the slower won. A gateway delivers all the writes that it held into exactly that frame | If those two clocks disagree, frames wait for a third, for at most a second |

## Limits

- With one standby there is no majority of clocks. The slower of the two wins, so a wrong clock can let late writes through, but cannot expire timely ones.
- A frame takes its time before it is sent. A primary that is paused in between still commits it, by its log time.
- The steady clock stops while a host is suspended. Until the next acknowledgement arrives, log time then trails the true time.

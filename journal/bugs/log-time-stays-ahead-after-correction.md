# Log time stays ahead after most clocks were ahead

- **Found by** the design of conditional writes, and listed among the known limits.
- **Shows** when most clocks run ahead and are then corrected. Log time stands still until they reach it, and each deadline before it counts as passed.
- **No late write results.** Log time is then later than the true time. A deadline beyond it passes when the clocks reach that deadline, as always.

## Why no fix exists

1. **Log time cannot go back.** `EXPIRED` promises that no copy of that write can ever take effect. The write has no id, so only its deadline identifies a delayed copy. With an earlier log time, that copy would run.
2. **The step ahead cannot be refused.** In one run, most clocks are right and then jump a day ahead. In another, they are a day behind and are then corrected. Every process reads the same wall clocks and steady clocks in both. Log time must follow in the second run, or it accepts late writes for a day. So it follows in the first.

| Considered | Why it fails |
|---|---|
| Limit log time's rate to that of the steady clock | It accepts late writes in the second run, and after each stop of the whole cluster |
| Judge deadlines by the current median, and keep log time only for order | It contradicts point 1 |
| Refuse writes with a deadline after a jump, until an operator decides | That is the same outage, also for a correct jump, and needs a new command |

**Tests.** `StandsStillUntilTheClockReachesIt`, `test_expired_write_stays_expired_under_a_successor_with_a_slower_clock`.

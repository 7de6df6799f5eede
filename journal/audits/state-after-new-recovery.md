# The state of 0.4.0 after the new recovery

## Targets

| Target | Result |
|---|---|
| The 13 known losses and wrong answers of 0.3.0 | Ten have a passing test. Three are [proved limits](../../docs/guarantees.md#assumptions), which a [model-labelled review](recovery-review.md) accepts. The proxy and shared `WATCH` cases end only for programs that use the conditional writes |
| The guard adds at most 0.3 ms to p99 at 40,000/s | Met: [5.62 against 5.85 ms](../measurements/time-breakdown.md) on tmpfs, and 7.84 against 7.94 on a disk |
| A failed standby costs at most 50 ms | Met for a paused standby: 5 to 8 ms. A slow one was not measured |
| 20,000 new simulator seeds pass | **Missed:** 19,996 on 31bb33cb. One failure is fixed, and [three are open, with one more from a later run](../bugs/late-simulator-failures.md) |
| `consensus/`, `log/` and `node/` have fewer lines than the 23,538 of 0.3.0 | **Missed:** 23,868, and 25,905 with `frontend/`, which was part of `node/`. About 930 of those serve the gateway |
| Gateway: 0.2 ms added at p50, 1 ms at p99 | Met in two of three runs: 0.11 to 0.16 and 0.5 to 0.8 ms. The third had 3% steal, and 0.4 and 6 ms |
| Gateway: 100,000 requests/s for each core | **Missed:** 52,000 to 56,000 |
| Gateway: 20 KiB for an idle connection | Met: 2.6 KiB, and 17.2 with TLS |
| Gateway: 100,000 TLS connections; separate machines; its state machine inside the cluster simulator | Not done |
| CI under 30 minutes | Not measured on an idle machine. The cluster tests alone take 12 to 15 minutes on a busy one |

## What to do next

1. Diagnose and fix the [open seeds](../bugs/late-simulator-failures.md), above all the early `site_loss_rule`, and run 20,000 again.
2. Settle the new [leads](leads.md). Two of them could lose a write or give a wrong answer after several simultaneous faults; neither has been reproduced.
3. Most late bugs were in the repair of several damaged frames in one segment. Two repairers and the boot page each hold part of that state, so its design needs another look, which could also remove lines.
4. [Move state saves off the core thread](../decisions/saves-and-record-updates.md), and then build the fast detection. A silent primary still costs 5 s.
5. The proposals for [frames](../decisions/scatter-gather-frames.md), [the store](../decisions/store-partitions.md) and [the archive](../decisions/archive.md) have had no review.

## Not checked independently

The last three changes of `src/`: the repair beyond the applied LSN, the second directory sync of a store's replacement, and the monitor's treatment of a restarted node's old status.
The same holds for the corrections of the ioredis load and of `test_passing_read_error.py`. The black-box check last ran all its scenarios on ea9323d5, before those, at 3,000 to 12,000 transfers/s.
Nothing has run on separate machines or under systemd, so no real reboot has yet been shown to lose the boot page.

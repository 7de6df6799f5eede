# The state of 0.4.0 at its release

[The previous state](state-after-throughput.md) followed the work on throughput and the archive. [The final results](../measurements/results-final.md) have every target beside its runs and its limit,
and [the known issues](../../docs/known-issues.md) list the open bugs.

## The goals

| Goal | Result |
|---|---|
| No transfer waits over 1 s when the primary goes silent at 150,000/s | Met: at most 0.45 s. On separate machines at 40,000/s, 0.61 s |
| 150,000/s at a p99 of 10 ms | Met on 64 connections without TLS: 7.5 to 8.5 ms. **Missed with TLS on 10,000 connections:** 13 to 23 ms, and 30 to 124 ms with 20 million accounts |
| 300,000/s at a p99 of 10 ms | 8.2 to 9.9 ms on one host, and **up to 19 ms** on others |
| A peak of 600,000/s | **Missed:** 460,000 to 482,000/s. [The primary's core thread is the limit](../decisions/peak-limit.md) |
| Twice the best peer | About twice Kafka's recorded peak, which is the best with payloads; Kafka was not run again. **Kafka needs less CPU:** 42,000/s for each core against 26,000 |
| Ten years on a bounded disk | The log is bounded, and [3 TB ran](../measurements/three-terabytes.md). **The store is not bounded** |
| No planned stop | A rolling upgrade at 150,000/s had waits of 173 and 256 ms; a third run gave no result |

## The last checks

| Check | Result |
|---|---|
| A recorded history under faults | [25 minutes, 102 million transfers and 365 faults and commands](final-record.md) broke no promise. The mean rate was 68,000/s, mostly with small payloads. Four of the nine runs did not finish their checks, through defects of the test |
| Real power losses of the primary, each site and all nodes | [Nothing lost](../measurements/separate-machines-0.4.0.md#the-final-check), once each |
| Outside assumptions | [Five mismatches](assumptions-0.4.0.md): three fixed in the code, and two in the manual |
| Fuzzers | 14 targets; [one crash](../bugs/malformed-epoch-archive-crashes-reader.md), fixed. Two targets ran only a few thousand inputs, and the trim record has none |
| The manual | [Three new readers](new-reader.md). The first took a wrong step, the second had to guess, and the third took none but guessed twice. Each trial changed the manual |
| Formats | [Golden bytes](../decisions/golden-bytes.md) seal feature level 1. Clusters and backups of 0.1.0, 0.2.0 and 0.3.0 open |
| The package | Unpacked outside the checkout, it ran the main job. That build had no link-time optimization, and `postinst` did not run |

## What is open, in order

1. **After a rollback of every archive location past trimmed log, [archiving does not resume](../bugs/lost-object-blocks-fill.md).** It is reported, and backups work. A fix needs a gap below the head of the hash chain.
2. **Two failovers that hang:** [etcd's leader without large packets](../bugs/etcd-leader-without-large-packets.md), and [a recovered tail in one site](../bugs/recovered-tail-in-one-site-blocks-failover.md). Each has a remedy, and neither has a fix or an accepted proof.
3. **`id_retention` is not built,** nor is its run of 1.5 billion ids. The partitions allow it. Until then, a rebuild takes longer as the cluster ages: 9 s at 0.3 TB, and 23 s at 3 TB.
4. **TLS on many connections.** On one machine, the generator and the nodes compete for cores. The separate machines' network ends near 80,000/s, so neither setting can show the product's own limit.
5. **The peak.** The next steps are in [the experiments](../decisions/peak-limit.md): chained wake-ups, and less work for each transfer on the core thread.
6. **Lines.** `consensus/`, `log/` and `node/` have about 26,800, against the 23,538 that they were meant to fall below. No limit explains that; nobody did the work.
7. A node does not notice at its start that a blob file is missing. Its first read, the scrubber or `verify` does.
8. The smaller [known issues](../../docs/known-issues.md). Eight of them have no test; [the leads](leads.md) say why for five. The others are the missing blob file, the slowed pipelines and the clients that starve in an overload.

## Not run

- Intel, Amazon S3, systemd itself, a real reboot, and a fresh machine for `make demo` and `make test`.
- 20,000 new simulator seeds on the final code. They last passed on bf29ea59; later changes had a few hundred each, beside those of `make test`.
- A second run with 100 or 500 million accounts, and the p99 at 3 TB on a quiet machine.

## Flaky tests

Flaky tests failed CI twice before this work. Five causes were found, and each was a wrong assumption of a test. [A review](changed-tests-final.md) checked the replacements.

| Assumption | What the product rightly did instead |
|---|---|
| `main1` stays the primary | Replaced it when other tests made it slow. Test clusters now set `replace_slow_primary = false`, unless the test is about that |
| Only the stopped standby lags, and a standby replays at once | Paced a second standby's catch-up, and redirected a read |
| The stores have applied a frame that every log holds | Waited for an intact copy when the test damaged all of them |
| The primary issues no view in the moment before it is killed | Waited, because a saved view revealed the lost commit |
| The last `SET` of a recorded history has no condition | Confirmed one with `NX`, whose removal the checker rejected under other checks than the expected one |

Running the whole suite at a load average of 100 found more of them than repeating single tests did.

## What the work taught

- **One byte shifts every simulated schedule.** Removing a byte from the payload table failed two directed simulations, and both were real bugs: [a rebuild that could starve](../bugs/slow-holder-loses-log-request.md) and [a wrong estimate](../bugs/expected-stall-omits-round-trip.md).
  Restoring the byte would have passed both. So the directed cases cover fewer schedules than they seem to, and deserve occasional runs with other seeds.
- **CPU time alone hides a limit.** The core thread looked 75% busy, and spent the rest waiting for a core.
- **A long run finds rates that no test reaches.** Trimming freed at most 760 MB/s, and only the 3 TB run wrote faster.
- **Each new reader found what the previous one had read past,** including a check that passed with a broken bucket.

# What a catch-up's disks do besides copying

## The problem

On `9b58283`, a gap of 21 GB [missed two targets](copy-engine.md#the-21-gb-gap): the live p99 was 11.3 ms against 10, and an awaited copy
took 1.6 times gap / limit against 1.2.

## The stall

**Wrong guess: the transfer is the limit.** A gap of 3.3 GB closed at 1,144 MB/s on `89cf7cc`, where fio then copied 823 (one run).

**Wrong guess: replay reads the log back.** Three passes in place of two would have explained the factor. The standby's `read_bytes` did not grow.

`/sys/block/*/stat` showed another load, in one run with a gap of 9.6 GB, on a file system that is mounted with `discard`:

```sh
python3 -m benchmarks.catch_up awaited --dir /dev/shm --disk-dir /var/tmp --disk-nodes main1 dr2 \
  --fill-rate 340000 --limit-gb 0 --gap-gb 8.5 --slowest-mb-s 5000
```

| Second of the copy | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Written, MB | 1,074 | 1,050 | 1,151 | 1,240 | 1,134 | 1,108 | 1,025 | 807 | 450 | 798 |
| Time of all discards, ms | 206 | 704 | 648 | 666 | 849 | 895 | 1,335 | 1,748 | 1,759 | 1,556 |

Source and target both trimmed what had been copied, which fio does not. The primary now holds the retained LSN while a standby lags
and makes progress. Only a lagging standby that commits do not wait for trims meanwhile. `max_log_bytes` and low space still override that.
The discards are postponed and not saved: they follow the catch-up, when writes flow and a second standby can hide a slow flush.

## The latency

Paced requests were sent only when a chunk, a flush or the 20 ms tick caused it. A fast source therefore got up to 12 MB of reads at once
(found by reading the code). The engine now has the only token bucket, and a timer of 1 ms.

## Results

`benchmarks/run-catch-up peer` on `9b29ae0`, with a gap of 21.1 GB. Neither run had an error or a wrong answer.

| CPU steal, % | The gap closes at, MB/s | p99 before, ms | p99 during, ms | Worst second's p99, ms |
|---|---|---|---|---|
| 8 | 447 | 22.0 | 11.7 | 75 |
| 0 | 508 | 15.7 | 9.7 | 49 |

One run of `awaited` lost its figures, because that machine lacked `fio` and the script prints only at its end. Another, on `51a0729` with 5% steal, closed 21.1 GB in 49.5 s (426 MB/s) and outlasted its load;
fio then copied 731 MB/s. That is 1.7 times gap / limit, so postponing the discards shows no gain, and the cause of this miss is still unknown.

Neither change was timed against the code before it, so no gain is established and both misses stay open. An earlier run of `peer` with the
timer (5.1 GB) was on a disturbed machine, with 6% steal: p99 was 14.5 ms before the catch-up and 13.9 during it, at 222 MB/s. After its load had ended,
that copy stayed near 135 MB/s for 10 s. Too few acknowledgements on 16 flows are suspected; each flow now asks more often, but the run was not repeated.

# How CI became short enough to run whole

**Problem.** `.ci/run` took 44 minutes, and had never passed in one run for release 0.4.0. Nobody had timed its phases.

**Measured first.** The 959 cluster tests of 0.4.0 sum to 11,570 s, on 12 workers at a load average of up to 290. Only one failed, through [a race of its own](../bugs/archive-test-races-with-uploader.md). So they mostly wait, and tolerate more workers.

| Change | Effect |
|---|---|
| 20 workers instead of 11, and the longest tests first | 1,039 tests in 469 s on an idle machine. The old setting was not timed alone |
| clang-tidy skips a file whose whole input has passed | Two files took 1 s instead of 15. All files take about 15 minutes of a shared machine when cold. `clang-scan-deps` lists the includes, so a stale build cannot hide a change |
| Twice as many shards for the simulator's, the store's and the node's tests | Under AddressSanitizer, one of 24 simulator shards needed over 9 minutes of CPU time, with half of the cores idle. The same cases are selected |
| The linters and builds no longer run beside a cluster | It costs time, and removes a cause of failures |
| Both sanitizers' cluster tests run at once | 90 s |

No check was dropped, and the upgrade from the real 0.4.0 was added.

**Result.** One run in a fresh clone on 32 cores passed in 1,461 s, against a target of 1,500: build 153, tests 588, linters with mutations and the sanitizers' unit tests 608, and the sanitizers' cluster tests 90. The caches were warm except for the last few commits. For its first four minutes, up to 15 cores still ran an earlier sanitizer test. A cold run was not timed; its parts suggest 45 minutes.

**What failed.**

- Warming the sanitizer builds at idle priority beside other work compiled 48 files in six minutes. A saturated machine has no idle time to give.
- Six checkouts that each change a common header each rebuild nearly everything, and a shared cache does not help. Compilers took two thirds of the machine, and one build took 8 to 12 minutes. Merge header changes first and together, and fix in `.cpp` files afterwards.
- The first whole run stopped at the simulator. Any change shifts the seeds' schedules, so its fixed seeds are new ones each time. Run them with `--max-failures` on the last code before the whole run.

# Black-box test of the recovery of 0.4.0

Model-labelled. The tester wrote none of the product. It took the promises from the brief and the manual, and then read `src/consensus` for weak points.
All runs used real processes on four cores of one overloaded machine, with a load average of 85 to 370. So the rates are low, and no time here is a benchmark.

## Findings

| Kind | Sequence | Cause | Outcome |
|---|---|---|---|
| Lost data | Both `dr` disks are rolled back by more than `max_voter_lag`, every host reboots, etcd is lost, and the operator runs `store rebuild --accept-data-loss`. The new epoch began below the printed LSN in 2 of 2 runs. One of them lost 20 confirmed transfers that the intact primary held | The rebuilt view listed the tokens of unproven nodes, so these were a quorum for a shorter end | Fixed. Two further runs kept the longest log. The scenario `rebuild_etcd_record_after_rollback` has this sequence, but was not run on the faulty build |
| Wrong advice | `dr` is down, and `main` reboots or is upgraded with an unconfirmed tail. After `attest`, `status` said "start those nodes" | It named neither the nodes nor `rule set`, which ends that wait without a loss | Fixed by its owner; the reproduction was not repeated |
| Manual | The runbook referred to upgrade steps that the changelog lacked | | Added |
| Wording, open | If a rollback leaves the longest log below a known commit, and the primary is down, `status` gives the reboots as the reason but advises `promote` | The reason omits the missing log, which is why `attest` cannot help | The remedy is right |

The first attempt at the lost data failed. For 0.5 s after a monitor has read the record, it takes every voter for current, so one report had to be slower than that.

## Promises and attempts

| Promise | Attempt | Result |
|---|---|---|
| Any takeover set can take over, also after a crash of its processes | `fail_all_but_takeover_set`, and the three-survivors reproduction of 0.3.0 with its control | Held; the reproduction had writes after 0.2 s |
| Of two sides that both meet the rule, only one confirms | `separate_takeover_set` | Held |
| One intact holder outweighs the rollback of all others | `roll_back_holders`; the rollback of two nodes to their directories of 0.3.0 | Held |
| After a power loss everywhere, recovery is unattended | `reboot_every_host`, also on volumes that drop unsynced writes; both survivors of a lost site reboot | Held |
| `attest` ends the wait for an absent node, and loses nothing | `reboot_with_absent_node`, `reboot_survivors_of_site_loss`, and the command that `status` prints | Held |
| Single reboots need no monitor | 14 reboots that `can-stop` approved, without monitors and etcd | Held |
| `promote` needs the destroyed nodes, and gives up only their log | `promote_last_survivor`; the runbook with a stale survivor, after which the named nodes return | Held. Every node answered `BADPOSITION` for a void position, and the returning ones kept `void-log-1/` |
| `store rebuild` stops after a reboot | The runbook with `attest`, with `--accept-data-loss`, with a destroyed site, and with a crash or a reboot right after it | Held, except for the first finding |
| The upgrade from 0.3.0 loses nothing | After a clean stop; after kills with a member down; with an old monitor left running; without etcd's data; with either site lost | Held. 0.3.0 refused an upgraded directory |
| The promises hold in other layouts | 88 random steps of kills, power losses and single rollbacks, in 9 combinations of 1+1, 2+1, 3+2, 3+3, 4+2, 1+1+1 or 2+2+2 nodes with five rules | Every covered takeover set confirmed writes within 30 s, and none of 114,600 confirmed transfers was missing |
| Conditional writes follow the manual, and log time never decreases | The workload and the model of every run below | Held. All clocks were equal, so a wrong clock is untested here |

The sequences without a scenario's name ran from scripts that are not in the repository. They sent up to about 1,000 transfers/s, read every confirmed one back, and ran `verify`.

## Recorded runs

Each had two clients at 80 actions/s, and passed every check.

| Seed | Build | Scenarios | Seconds | Background transfers/s | Operations | Faults | Epochs |
|---|---|---|---|---|---|---|---|
| 41001 | `d4aec3f` | `reboots` | 110 | 1,000 | 58,145 | 99 | 11 |
| 41002 | `d4aec3f` | `reboots` | 110 | 1,000 | 50,645 | 117 | 13 |
| 41010 | `e719901b` | Part of `failures`, `control-plane`, `procedures` and `partial-faults` | 420 | 1,000 | 205,770 | 163 | 45 |
| 41022 | `cbc24ba4` | Seven power losses of every node, on volumes | 100 | 2,500 of 1,850 bytes | 58,753 | 59 | 9 |
| 41031 | `cbc24ba4` | Rollbacks and takeover sets | 100 | 300 | 53,611 | 102 | 10 |

## A scenario that could not fail

With `assume_no_rollback`, `roll_back_holders` must lose writes. Its first form passed three times with that setting, probably because etcd or a paused standby had learned of a later commit.
Seeds 41001, 41002 and 41031 had that form. The scenario now stops the other standbys and the monitors before the snapshots. With the setting it then lost confirmed log at once,
and the intact holder reported a log conflict. Without the setting it passed, in the one run of `test_reboot_run.py`.

## Runs on the release candidate

Model-labelled, by a second tester who wrote neither the product nor the scenarios. The binary was built from `ea9323d5`.
Two clusters at a time shared eight cores with the CI, at a load average of 100 to 140. Each run had two clients at 80 actions/s. No seed was repeated, and no scenario or check was changed.

The first seven runs together apply each of the 86 scenarios. They used a wrapper that runs the `--scenario` arguments once, in their order, with `--restore-round-trip`. The last two are ordinary random runs of all groups.
Background payloads have 200 bytes unless the row says otherwise. The confirmed rate is the median of the 10 s rounds that could start.

| Seed | Scenarios | Seconds | Offered/s | Confirmed/s | Operations | Faults | Epochs | Result |
|---|---|---|---|---|---|---|---|---|
| 52008 | `destroy_site`, `fail_random_nodes`, `rebuild_etcd_record` and 10 more of `failures` | 156 | 5,000 | 4,942 | 69,672 | 56 | 16 | Passed |
| 52004 | All of `degradation`, and `leave_primary_only_local_standbys` | 125 | 3,000 | 2,992 | 58,640 | 27 | 9 | Passed |
| 52009 | All of `combinations`, `monitor-pauses` and `empty-site` | 96 | 3,000 | 2,997 | 50,534 | 42 | 9 | Passed |
| 52014 | With TLS: all of `mistakes`, and 3 of `control-plane` | 155 | 3,000 | 2,654 | 67,904 | 53 | 12 | Passed |
| 52002 | On volumes: all of `reboots`, `fill_disks` twice, `flip_log_bit`, `restore_old_copy` and `kill_everything` | 213 | 3,000 | 2,767 | 96,651 | 131 | 14 | Passed |
| 52006 | 17 of the other 35 | 215 | 6,000 | 5,987 | 100,819 | 86 | 20 | Passed |
| 52012 | The remaining 18 | 231 | 6,000 | 5,971 | 108,027 | 77 | 18 | Passed |
| 52021 | 12 random ones, with payloads of 50 bytes | 146 | 12,000 | 11,858 | 71,702 | 53 | 16 | Passed |
| 52022 | 12 random ones, with payloads of 1,850 bytes that expire after 10 s | 132 | 4,000 | 3,977 | 58,078 | 46 | 10 | Passed |

Most scenarios ran once, so these runs cover one layout and one set of random choices of each, and say little about rare races. The highest sustainable rate was not searched for.

## Not tested

- Any build after `ea9323d5`, which excludes the change to log repair in `31bb33cb`.
- Rates above 12,000 transfers/s, bursts, runs longer than 7 minutes, gateways, and TLS during the `reboots` scenarios.
- Separate machines. The `host` command now deletes the boot page, but that code has not run.
- Torn writes, which a killed process does not produce, and the 10 minutes after which an absent node becomes ineligible.

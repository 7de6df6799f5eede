# Test of the operations work of 0.4.0

A model-labelled review and test of issue 36, items 1 and 2, by a reviewer who wrote none of the code. It used the manual, the tree's binary
and `sitelog_next`, on an overloaded machine. No run lost a confirmed write.

## Bugs

None is in released code. All four are in `sitelog host-files`.

| Bug | Evidence | Fix |
|---|---|---|
| After a host name is corrected, the next run silently packs the old certificate | The package for `127.0.0.43` had a certificate for `127.0.0.13` | The command runs `doctor`'s certificate check, and fails |
| A node under the packaged unit cannot write a `file:///` archive | The unit has `ProtectSystem=strict`, and no generated file had `ReadWritePaths`. Read, not run under systemd | A drop-in for each directory archive |
| `~/` paths are installed under the operator's home directory | The service has another `HOME`, and `ProtectHome=yes` | Paths under `/root` and `/home` are refused |
| A missing `credentials_file` leaves partial output with private keys | The next run fails with `is not empty` | A failed run removes its output |

The manual lacked four facts, and now has them: all etcd members must come from one run of `host-files`; `can-stop --host` needs the administrator's certificate;
a backup that is running at the finalization is no way back; and a handover can start without finding a successor.

## What held

| Subject | Cases | Result |
|---|---|---|
| Installation | Seven named hosts in one network namespace, scripts with `DESTDIR` and mock commands, `https://` endpoints | `init` succeeds, and `doctor` has no failure |
| `can-stop --host` | Five hosts; an IP address; upper case; two hosts; a host and a node; a paused etcd member; no other monitor; unknown and empty names | Every answer was right |
| `doctor` | A `127.0.1.1` line; a data disk that is in `fstab` but not mounted; data on the root file system; no backup | Each is reported |
| Spellings | 23 values, valid and invalid: fractions, `Gi`, `y`, overflow, URLs, `~bob/` | Accepted, or refused with the key and line |
| SIGTERM of the primary, at up to 400 transfers/s | Alone; with one or two standbys; with the active monitor and its etcd member | The longest gap between confirmations was 0.16 to 0.33 s |
| The same with a paused standby | One run | 1.09 s |
| SIGTERM of a site, and of all nodes | One run each | The primary exits after 5.2 s. Writes resumed within 0.5 s of the restart |
| Rollback during `upgrade finalize` | The active monitor (6 runs), the primary (4) or a standby (1) was killed 0 to 120 ms into the operation, and restarted with the old release | Either the level stayed 1 and the old process rejoined, or the finalization completed. Gaps were at most 0.33 s in the first two cases |
| `upgrade finalize` during a backup | One backup by each release, paused across the finalization | The old command fails and leaves no backup. The new one's backup has level 2, and only the new release restores it |

## Observations without a fix

- In both SIGTERM runs with several stopping standbys, the monitor began a handover before it knew that they were stopping, and the recovery chose the stopping primary again. That costs one epoch.
- `host-files` creates a password that is missing without saying so. If the operator's copy was lost, a replaced host gets another password than the cluster. `doctor` has a check for that.
- One new cluster began with `dr1` as its primary, although `main` is preferred. Its processes were stalling, and the ranking puts a fast commit set first, but the cause was not confirmed.

Not tested: real systemd units, `apt-get`, separate machines, and high load.

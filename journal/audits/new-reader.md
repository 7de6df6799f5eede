# A new operator's trial of the manual of 0.4.0

A model-labelled trial. The operator had not seen sitelog, and read only `README.md`, `docs/` and `--help`. It also read the files that the package installs:
the units, `postinst` and `two-sites.toml`. The binary was a development build of 0.4.0.

Every task ended with the expected data, and no confirmed transfer was lost. **The trial was not free of wrong steps.** Installation, the loss of `main` and the
failback worked as written. The restore to new hosts needed two guesses and had one failing step. The loss of `dr` had no complete procedure.

## What was done

Each host had its own network, mount and process namespaces, with overlays for `/etc`, `/var/lib` and `/usr/local`, and an empty `/run`.
The cluster was `two-sites.toml` with TLS, three etcd members, gateways, and a directory archive in each site. The nodes had 256 MiB each.

| Task | Result |
|---|---|
| Install with `host-files`, `init`, `doctor` | Writes were accepted about 3 s after `init` |
| Lose `main`, its archive and the operator's host | `dr1` was primary after 5 s. A transfer that was sent at once waited 15 s in the gateway, and committed after `rule set` |
| Fail back, with a new disk in `main2`, which runs etcd | `verify` found six equal replicas |
| Add a second gateway | It served a transfer |
| Take `dr1` down for maintenance | `can-stop --host` allowed it, and then refused `dr2` and the primary. Writes continued |
| Cut all power, and start all hosts but the primary's | `status` advised `attest`, and writes resumed after it |
| Destroy all but the archives, also the CA and the passwords, and restore to a time between `t8` and `t9` | `t8` was present, `t9` and `t10` were absent and listed as discarded, and the balance was right |
| Lose `dr`, which has etcd's majority, and bring it back with empty disks | Writes resumed after `store rebuild --destroyed` and `rule set` |
| The same, but `dr` returns with its disks | Its old members formed a second etcd cluster. No write was lost. `doctor` failed, and `status` showed nothing |

After the operator had begun to read the source, it repaired that last state with the new runbook's commands. It also added the first gateway to a running cluster,
with a rolling restart. Both worked.

## Stumbles

| Kind | Stumble | Fix |
|---|---|---|
| Missing | The guide offers `two-sites.toml`, but not its layout, or that the loss of `dr` then stops reads and writes | `deployment.md` says both |
| Missing | After that loss, the runbook allowed `--destroyed` only for disks that never return. It had no way on while `dr` is merely down for long | The runbook "Lost site with etcd's majority" |
| Wrong step | The failback says to start the site's hosts. After a `store rebuild`, that starts the old etcd | The runbook discards the old data first, and the failback ends with `doctor` |
| Wrong step | Adding members to a rebuilt etcd begins with `member remove`, which fails with `member ID is not provided` | The runbook says to leave it out, and to add one member at a time |
| Too broad | "You need not shut the lost site down" does not hold for a site with etcd's majority and a `site_loss_rule`. Inferred, not run | The sentence has its condition |
| Missing | A restore to new hosts needs `/root/hosts`, which the guide had deleted. Nothing covered the loss of `/etc/sitelog` | "Restoring to new hosts" in `backup.md` |
| Wrong step | The restore's step 12 starts a gateway that a new host does not have | The same section installs it, and hands out the new CA and password |
| Missing | How to find a time between two known transfers | A link to `archive transfers` |
| Surprise | The epoch has 13 digits after a restore | Stated in step 9 |
| Read twice | "Lost host" mentions `--no-start` one step after the installation that needs it | Moved into that step |
| Read twice | "Rolling restart" covers maintenance, but begins by copying a new file | It names the steps for one host |
| Missing | `status` looked healthy while the etcd member of a rebooted host was down. The simulation had not enabled that unit | The runbook checks etcd's health |
| Read twice | "The seven cluster hosts" and the runbooks' `witness1` do not fit two sites | Reworded |
| Surprise | After `init`, `status` prints `STOPPED` and `suspect`, and `doctor` warns that there is no checkpoint | The guide says that both pass |
| Missing | The steps for a further gateway, and how to "let the user `sitelog` read" a file | `gateway.md`, `deployment.md` |
| Missing | The guide never shows a write | It names the two commands |
| Missing | A directory archive's files have mode 0600, but the package gives `sitelog` any free user id. Inferred: the ids were equal here | `archive.md` requires one id |

## Misleading output

None of these affects data. The trial changed no code.

- A location that was down during two epochs never got the record of the first. `archive verify --dry-run` reports `DAMAGED` for that and exits with 1, although a restore from that location works.
- `archive status` shows the checkpoint `none` for an unreachable location that has one.
- With two nodes down, `store rebuild --dry-run` names only the first, and recommends `--dry-run`.
- Without etcd's majority, `Next` advises `member add` or `rule set`, which both need etcd.
- Just after `init`, `Next` advises starting a node, although all run.

## What the simulation could not show

- systemd did not run. A stand-in for `systemctl` started each `ExecStart` with the unit's user, directories and environment. It applied no sandbox setting and no ordering.
- No package was installed. The units were copied, and `postinst` was run. The `apt-get`, `modprobe` and `sysctl` lines of `install` were not run, nor were `ssh` and `scp`.
- The archives were local directories, so neither S3 nor a network file system was used. A lost archive was a missing directory, and not a hung mount.
- A power loss cut the link and killed the processes, but kept unflushed writes. The hosts shared a clock, and had no added latency, firewall or DNS.
- The load was 14 transfers. The rehearsal with `bench`, a restore on the old hosts, changed host names and the three-site layout were not tried.

## The second trial

A model-labelled trial by another operator, on the manual with the fixes above. Until the trial ended, it read only `README.md`, `docs/`, `--help`, the files that
the package installs, and one `install` script from `host-files`. It asked nobody. The binary was a development build of 0.4.0.

**All four tasks ended with the expected data, and no step of the procedures failed. The manual was not enough by itself:** the operator guessed twice, and avoided one wrong step
only because it had read `archive.md` before it began. One step gave a wrong list when it was tried with another plausible input.

The cluster was `three-sites.toml` on nine simulated hosts, with TLS, three etcd members, three monitors, one gateway, and a directory archive in each data site.

| Task | Result |
|---|---|
| Install with `host-files`, `init`, `doctor` | Writes were accepted within 4 s of `init` |
| Write through the gateway | Two accounts and four transfers committed |
| Lose `main` and its archive | `dr1` was primary after 5 s. A transfer that was sent at once waited 29 s in the gateway, until `rule set`. Its retry returned the same position |
| Fail back, with new disks in `main1` and `main2`, which runs etcd | `verify` found six equal replicas, and `doctor` had no warning |
| Destroy all but the archives, also `/etc/sitelog`, and restore to a time between `t8` and `t9`, on hosts with new names | `t8` was present, `t9` was absent, `t9` and `t10` were listed as discarded, the balance was right, and a new transfer committed |

### Stumbles that the manual caused

| Kind | Stumble | Fix |
|---|---|---|
| Wrong result | The restore says to list a transfer to find its time. With that exact time, the restore keeps the transfer, but `discarded.jsonl` lists it. Seen in a preview | Step 2 asks for a time between two transactions |
| Wrong order | The guide installs the package in step 1. Step 5 links to directory archives, which need the user `sitelog` before the package. Avoided by reading ahead | The guide says so before step 1 |
| Guess | No command creates that user | `archive.md` has the command |
| Guess | A restore to new hosts needs the user id that owns the archive. With the package's id, a preview failed with `Permission denied` | The first step of "Restoring to new hosts" |
| Missing | "Lost host" omits the archive's mounts and that user id | Its step 1 |
| Read twice | "Mount the same network file system" sounds like one file system for both sites | One for each site |
| Read twice | "Follow the steps above, except 4 and 5" was itself step 4, before a step 5 | It names the section and the steps to do |
| Read twice | The restore to new hosts refers to a step that creates buckets | It says to name the existing ones |
| Wrong order | On new hosts, `key_prefix` was set after `host-files`. That took eight edits, and `_gateway` lacked it | It is set before `host-files` |
| Missing | After a restore, the saved copy of `/etc/sitelog` has the old `key_prefix`. Inferred, not run | Step 13 |
| Missing | The failback never says to bring the site's archive back | Its step 3 |
| Incomplete | "Lost host" gave `systemctl enable --now` without the units | It has an example |
| Surprise | After a restore, `store rebuild` printed epoch 1919489, and `status` then showed 1799596173711. `status` first printed `STOPPED`, and that no node can prove that it holds every confirmed write | Step 9 explains both |
| Missing | `doctor` on a node warned about the disk's size, and the guide did not say what counts as passing | It must exit with status 0 |

The operator then repeated the restore with the rewritten steps. This time it kept `/etc/sitelog` and the application's host, changed the host names, and passed `--branch`.
The data was as expected, and a new transfer committed. The trial changed no code.

### Effects and limits of the simulation

- `doctor` warned about the disks because they had less free space than `max_log_bytes`. The nodes had 256 MiB each.
- Each host had its own network, mount and process namespaces, with overlays for `/etc`, `/usr` and `/var/lib`, and an empty `/run`.
- systemd did not run. A substitute for `systemctl` started each `ExecStart` with the unit's user, directories and environment, and applied no file system sandbox or ordering.
- The package's files were copied, and `postinst` was run. `apt-get`, `modprobe`, `sysctl`, `ssh` and `scp` were not run.
- The archives were local directories, and a lost archive was a missing directory. **Neither trial has followed the guide's S3 steps.**
- A power loss kept unflushed writes. The hosts shared a clock, and had no added latency, firewall or DNS. The load was 14 transfers, and `bench` was not run.

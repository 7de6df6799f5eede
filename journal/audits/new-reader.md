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
- The archives were local directories, and a lost archive was a missing directory. Only the [third trial](#the-third-trial) followed the guide's S3 steps.
- A power loss kept unflushed writes. The hosts shared a clock, and had no added latency, firewall or DNS. The load was 14 transfers, and `bench` was not run.

## The third trial

A model-labelled trial by a third operator, on the manual with the fixes above, and the first with S3. Until the trial ended, it read only `README.md`, `docs/`, the files that
the package installs, and one `install` script from `host-files`. It asked nobody. The binary was a development build of 0.4.0.

**All four tasks ended with the expected data, and no step of the manual failed or was wrong.** The operator made two guesses, which were right. It also had to start again once,
because its own simulation broke an S3 server. The guide's checks did not show that fault.

The cluster was `three-sites.toml` on nine simulated hosts, with TLS, three etcd members, three monitors and one gateway. Each data site had a SeaweedFS server on a further host,
with HTTPS from a private authority, and an access key that could only read, write and list its bucket.

| Task | Result |
|---|---|
| Install with `host-files`, `init`, `doctor` | The second `status` after `init` printed `Writes: accepted`. `doctor` passed on all seven cluster hosts |
| Write through the gateway | Two accounts and three transfers committed, and both buckets had a checkpoint |
| Lose `main` and its S3 server | `dr1` was primary after 5 s. A transfer waited in the gateway, and got `NOQUORUM`. Its retry committed after `rule set` |
| Fail back, with the disks intact | `verify` found six equal replicas. The archive of `main` caught up within 30 s of its server's start |
| Destroy all but the buckets, also `/etc/sitelog`, and restore to a time between `t5` and `t6`, on hosts with new names | `t5` and its payload were present, `t6` was absent, and `t6` and `t7` were listed as discarded. A new transfer committed, the balance was right, and both buckets got a new checkpoint |

Afterwards, `archive verify` repaired two epoch records that the bucket of `main` had missed, as `backup.md` predicts.

### Stumbles that the manual or the product caused

| Kind | Stumble | Fix |
|---|---|---|
| Weak check | The guide's `doctor` and `archive status` exited with 0 before anything was archived. In the first attempt, they did so although the bucket of `main` never worked | The guide waits for a checkpoint in each site |
| Weak check | The failback's last checks showed no problem and a lag of 202 ms, while the bucket of `main` lacked a transfer from about 15 s earlier | The failback's step 6, and a paragraph in `archive.md` |
| Dangerous advice | In the restore's step 9, the first `status` advised `promote --accept-data-loss --dry-run`. The next one accepted writes. The step mentioned only `STOPPED` | Step 9 says not to run it |
| Surprise | Right after `init` succeeded, `status` said `the cluster is not initialized` | The guide says so |
| Guess | Where `ca_file` belongs, and whether it reaches the nodes. `host-files` copies it | The guide's step 5 |
| Guess | "The archive needs none of the old certificates or passwords" leaves out the access keys. The operator entered the old ones again | The step says to create new ones. Not run |
| Missing | The guide's S3 step does not mention the region. The default suited SeaweedFS | The guide's step 5. Another region was not run |
| Read twice | A restore to new hosts includes the step that stops the gateways, which no longer exist | It says when to skip that step |

The trial changed no code, so the outputs in the second to fourth rows remain. The lag restarts because a new epoch's `WriteTimeline` counts the earlier log as one write at the epoch's start.
It uses the log's own times only if a location has some log, and lacks more than 64 KiB. The rewritten steps were not run again.

### Effects and limits of the simulation

- In the first attempt, the hosts shared `/tmp`. SeaweedFS creates Unix sockets there that are named after its ports, so the two servers reached each other's components, and one lost the object `archive-id`.
  `archive status` named that failure when it was next run, about 13 s later. The operator gave each host its own `/tmp`, and started again from nothing.
- After its restart, the S3 server of `main` left a `PUT` unanswered for 10 s. The uploader repeated it.
- Each host had its own network, mount and process namespaces, with overlays for `/etc`, `/usr` and `/var/lib`, and an empty `/run`. The data was in tmpfs, and the nodes had 256 MiB each.
- systemd did not run. A substitute for `systemctl` started each `ExecStart` with the unit's user, directories and environment, and applied no sandbox or ordering.
- The package's files were copied, and `postinst` was run. `apt-get`, `modprobe`, `sysctl`, `ssh` and `scp` were not run.
- A power loss kept unflushed writes. The hosts shared a clock, and had no added latency, firewall or DNS. The load was eight transfers, so no log was trimmed. `bench` and Amazon S3 were not tried.

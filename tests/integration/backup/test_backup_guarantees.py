"""A backup vouches only for verified files and a confirmed epoch, and a restore chooses the right one."""

import json
import os
import pathlib
import re
import shutil
import signal
import subprocess

import pytest

from ..support.cluster import BINARY, MAIN_NODES, REPOSITORY_ROOT, run_sitelog
from ..support.polling import wait_until
from ..support.rebuild import LAYOUT
from ..support.storage import (MIB, SMALL_SEGMENTS, damage_payload, flip_bit, get_lsn, measure_files,
                               wait_until_flushed, write_transfers)


def create_backup(cluster, *options):
    return cluster.run_json_command("backup", "--to", cluster.directory / "backups", *options)


def start_backup(cluster, *options):
    return subprocess.Popen([BINARY, "backup", "--config", cluster.config_path, "--json", "--to",
                             cluster.directory / "backups", *options], stdout=subprocess.PIPE, text=True)


def restore_backup(cluster, *options):
    cluster.wipe_processes("main1")
    return cluster.run_json_command("restore", "--from", cluster.directory / "backups", "--node", "main1",
                                    *options)


def is_log_intact(backup_report):
    return run_sitelog("log", "dump", backup_report["path"], check=False).returncode == 0


def test_damage_in_the_mirror_reaches_no_backup(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=SMALL_SEGMENTS)
    write_transfers(cluster.connect_primary(), "old", mebibytes=12)
    mirror_path = cluster.directory / "backups/mirror/log"
    with start_backup(cluster, "--rate", "3MiB") as process:
        (segment_path,) = wait_until(lambda: list(mirror_path.glob(f"{0:020}-*.log")), "a segment is copied")
        flip_bit(segment_path, 100)
        report = json.loads(process.communicate()[0])
    assert is_log_intact(report)

    shutil.rmtree(report["path"])
    flip_bit(min(mirror_path.iterdir()), 100)
    assert is_log_intact(create_backup(cluster, "--skip-verification"))


def test_damaged_last_segment_is_reported_and_repaired(make_cluster):
    cluster = make_cluster(*LAYOUT)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    first = create_backup(cluster)
    segment_path = max(pathlib.Path(first["path"], "log").iterdir())
    with open(segment_path, "r+b") as file:
        file.seek(8192)
        file.write(bytes(4096))
    result = run_sitelog("log", "dump", first["path"], check=False)
    assert result.returncode == 1 and 'condition="damaged"' in result.stdout

    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    second = create_backup(cluster)
    assert second["repaired_files"] == [str(segment_path)]
    shutil.rmtree(second["path"])
    assert restore_backup(cluster)["position"] == first["position"]


def test_log_dump_reports_each_missing_segment_of_a_backup(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=SMALL_SEGMENTS)
    write_transfers(cluster.connect_primary(), "old", mebibytes=4)
    report = create_backup(cluster)
    first_path, middle_path, *_, last_path = sorted(pathlib.Path(report["path"], "log").iterdir())
    for segment_path in (first_path, middle_path, last_path):
        moved_path = segment_path.rename(cluster.directory / "moved-segment")
        result = run_sitelog("log", "dump", "--json", report["path"], check=False)
        damaged_names = [entry["file"] for entry in json.loads(result.stdout)
                         if entry["condition"] == "damaged"]
        assert (result.returncode, damaged_names) == (1, [segment_path.name])
        moved_path.rename(segment_path)
    assert is_log_intact(report)


def test_resumed_primary_that_was_replaced_supplies_no_backup(make_cluster):
    cluster = make_cluster()
    host_processes = ("main1", "monitor1", "etcd1")
    other_processes = [name for name, process in cluster.list_processes().items()
                       if name not in host_processes and process["kind"] != "link"]
    old_epoch = cluster.get_status()["epoch"]
    cluster.pause_processes(*host_processes)
    cluster.wait_for_new_epoch(old_epoch)
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.change_link("main", "all", "--cut")
    cluster.kill_processes(*other_processes)
    cluster.resume_processes(*host_processes)
    result = cluster.run_admin_command("backup", "--to", cluster.directory / "backups", check=False)
    assert result.returncode == 1 and "no current primary answers" in result.stderr
    assert not list(cluster.directory.glob("backups/backup-*"))


def test_primary_without_standbys_confirms_its_epoch_through_etcd(make_cluster):
    cluster = make_cluster("--sites", "main=1,dr=1", "--rule", "ANY 1 OF standbys")
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    cluster.kill_processes("dr1")
    assert create_backup(cluster)["source"] == "main1"


def test_backup_outlives_a_source_that_dies_after_the_last_file(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=SMALL_SEGMENTS)
    source = create_backup(cluster)["source"]
    source_pid = cluster.list_processes()[source]["pid"]
    end_lsn = get_lsn(write_transfers(cluster.connect_primary(), "old", mebibytes=8)["old-255"])
    probe = cluster.run_json_command("backup", "--to", cluster.directory / "probe", "--node", source)
    store_names = set(os.listdir(pathlib.Path(probe["path"], "store")))

    def has_every_file():
        return (measure_files(cluster.directory, "backups/mirror/log/*.log") >= end_lsn
                and set(os.listdir(cluster.directory / "backups/mirror/store")) == store_names)

    with start_backup(cluster, "--rate", "4MiB") as process:
        wait_until(lambda: has_every_file() or process.poll() is not None, "the files are copied",
                   interval=0.001)
        os.kill(source_pid, signal.SIGKILL)
        output = process.communicate()[0]
    assert process.returncode == 0
    assert get_lsn(json.loads(output)["position"].encode()) >= end_lsn


def test_backup_leaves_a_previous_source_whose_replay_is_paused(make_cluster):
    cluster = make_cluster(*LAYOUT)
    source = create_backup(cluster)["source"]
    cluster.run_admin_command("replay", "pause", "--node", source)
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    wait_until(lambda: any("replay is paused" in note for note in cluster.get_node_status(source)["notes"]),
               f"{source} reports its paused replay")
    result = cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--json")
    assert json.loads(result.stdout)["source"] != source and "cannot copy from" not in result.stderr


def test_restore_keeps_the_retention_of_its_position(make_cluster):
    cluster = make_cluster(*LAYOUT)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    position = create_backup(cluster)["position"]
    cluster.run_admin_command("settings", "set", "storage.payload_retention=1h", "--erase-payloads")
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace("[storage]\n", '[storage]\npayload_retention = "1h"\n'))
    cluster.wait_until_healthy()
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    create_backup(cluster)
    assert restore_backup(cluster, "--position", position)["payload_retention"] == "forever"
    assert restore_backup(cluster)["payload_retention"] == "1h"


def test_documented_restore_works_on_a_new_data_disk(make_cluster):
    """The user nobody stands for the service's user, in a private mount namespace."""
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("a mount namespace requires root")
    cluster = make_cluster(*LAYOUT)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    position = create_backup(cluster)["position"]
    (cluster.directory / "host.toml").write_text(
        cluster.config_path.read_text().replace(str(cluster.directory), "/var/lib/sitelog"))
    blocks = re.findall(r"```sh(.*?)```", (REPOSITORY_ROOT / "docs/backup.md").read_text(), re.DOTALL)
    [block] = [block for block in blocks if "runuser" in block]
    commands, source_count = re.subn(r"(--archive \S+ )+--time \S+", "--from /backups/sitelog", block)
    assert source_count == 1
    for old, new in {"-o sitelog": "-o nobody", "-g sitelog": "-g nogroup", "-u sitelog": "-u nobody",
                     "-- sitelog": "-- ./sitelog", "/etc/sitelog/cluster.toml": "host.toml",
                     "/backups/sitelog": "backups"}.items():
        commands = commands.replace(old, new)
    setup = """mount -t tmpfs -o mode=0755 tmpfs /var/lib
        mkdir -m 0755 /var/lib/sitelog /var/lib/host
        cp -r "$1" "$2/host.toml" "$2/backups" /var/lib/host
        chown -R nobody /var/lib/host
        cd /var/lib/host"""
    result = subprocess.run(["unshare", "--mount", "sh", "-ec", setup + commands, "sh", BINARY,
                             cluster.directory], capture_output=True, text=True)
    assert f"Restored position {position}" in result.stdout, result.stderr


def test_log_dump_fails_for_a_backup_without_a_valid_manifest(make_cluster):
    cluster = make_cluster(*LAYOUT)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    report = create_backup(cluster)
    manifest_path = pathlib.Path(report["path"], "manifest")
    assert is_log_intact(report)
    flip_bit(manifest_path, 30)
    assert not is_log_intact(report)
    manifest_path.unlink()
    assert not is_log_intact(report)


def test_backup_and_restore_accept_new_volumes(make_cluster):
    cluster = make_cluster(*LAYOUT)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    (cluster.directory / "backups/lost+found").mkdir(parents=True)
    report = create_backup(cluster)
    cluster.wipe_processes("main1")
    (cluster.directory / "main1").mkdir(exist_ok=True)
    volumes = [cluster.directory / "main1" / name for name in ("log", "store")]
    for volume in volumes:
        (cluster.directory / f"{volume.name}-volume/lost+found").mkdir(parents=True)
        volume.symlink_to(cluster.directory / f"{volume.name}-volume")
    restore_command = ("restore", "--from", cluster.directory / "backups", "--node", "main1")

    segment_path = min(pathlib.Path(report["path"], "log").iterdir())
    flip_bit(segment_path, 100_000)
    assert "not empty" not in cluster.run_admin_command(*restore_command, check=False).stderr
    assert [[path.name for path in volume.iterdir()] for volume in volumes] == [["lost+found"]] * 2
    flip_bit(segment_path, 100_000)
    assert cluster.run_json_command(*restore_command)["position"] == report["position"]
    assert all(volume.is_symlink() and measure_files(volume) > 0 for volume in volumes)
    assert "not empty" in cluster.run_admin_command(*restore_command, check=False).stderr


def test_failed_backup_releases_its_checkpoint(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=SMALL_SEGMENTS)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=4)
    wait_until_flushed(cluster, max(positions.values(), key=get_lsn))
    for name in cluster.list_running("node"):
        damage_payload(cluster, name, "old-3", positions["old-3"])
    result = cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--node", "main2",
                                       check=False)
    assert result.returncode == 1 and "cannot copy from main2" in result.stderr
    # An abandoned checkpoint expires after 60 s.
    wait_until(lambda: not list(cluster.directory.glob("main2/checkpoints/*")), "the checkpoint is removed")


def test_backup_replaces_the_log_of_a_history_with_the_same_epochs(make_cluster):
    cluster = make_cluster("--site-loss-rule", "ANY 1 OF standbys")

    def wait_for_site_loss_rule():
        return cluster.wait_for_status(lambda status: status["writable"] and status["site_loss_rule_active"],
                                       "one site commits alone", timeout=60)

    cluster.kill_processes("monitors", "etcd")
    etcd_paths = [cluster.directory / f"etcd{number}" for number in (1, 2, 3)]
    for path in etcd_paths:
        shutil.copytree(path, path.with_suffix(".old"))
    cluster.kill_processes("dr1", "dr2")  # They must never receive a record that the copy of etcd lacks.
    cluster.start_processes("etcd", "monitors")
    wait_for_site_loss_rule()
    # Each history then writes in its epoch 3.
    wait_until(lambda: cluster.run_admin_command("switchover", "--to", "main2", check=False).returncode == 0,
               "main2 is the primary", interval=0.5)
    write_transfers(cluster.open_connection(wait_for_site_loss_rule()["primary"]), "old", mebibytes=1)
    old_position = create_backup(cluster)["position"]

    cluster.kill_processes("monitors", "etcd")
    cluster.wipe_processes(*MAIN_NODES)
    for path in etcd_paths:
        shutil.rmtree(path)
        path.with_suffix(".old").rename(path)
    cluster.start_processes("etcd", "monitors", "dr1", "dr2")
    write_transfers(cluster.open_connection(wait_for_site_loss_rule()["primary"]), "newer", mebibytes=2)
    position = create_backup(cluster)["position"]
    assert position.split("-")[0] == old_position.split("-")[0]
    assert restore_backup(cluster, "--position", position)["position"] == position
    assert create_backup(cluster)["transferred_bytes"] < 2 * MIB

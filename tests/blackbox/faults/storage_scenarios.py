"""Full disks, damaged stores and backups. Each scenario starts on a healthy cluster."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from ..history import Backup
from .damage import damage_id_filter, damage_store_file, list_store_files
from .failure_scenarios import choose_node, get_other_site
from .injector import Injector
from .operator_scenarios import run_required_command
from .rules import NODE_SITES, NODES, get_site_nodes
from .volume import Volume

# Writes fail, fail soon, or are refused because of `min_free_bytes`.
FREE_BYTES_CHOICES = [0, 0, 1 << 20, 32 << 20]
RESET_TIMEOUT_SECONDS = 30


def keep_volumes_full(volumes: list[Volume], free_bytes: int, stop_event: Event) -> None:
    """A node frees space by trimming its log, so this allocates repeatedly."""
    while not stop_event.wait(0.1):
        for volume in volumes:
            volume.fill_space(free_bytes)


def fill_disks(injector: Injector) -> None:
    """The disks of one node or of the remote site fill up, and may lose power while they are full."""
    generator, rule = injector.generator, injector.layout.rule
    nodes = generator.choice([[injector.primary], [injector.choose_standby()],
                              get_site_nodes(get_other_site(NODE_SITES[injector.primary]))])
    volumes = [injector.cluster.volumes[node] for node in nodes]
    free_bytes, stop_event = generator.choice(FREE_BYTES_CHOICES), Event()
    injector.record_fault(f"fill the disks of {nodes} to {free_bytes} free bytes")
    with ThreadPoolExecutor() as executor:
        filler = executor.submit(keep_volumes_full, volumes, free_bytes, stop_event)
        try:
            injector.sleep_between(3, 10)
            if rule.has_commit_set(NODES - frozenset(nodes)):
                injector.expect_available()
        finally:
            stop_event.set()
        filler.result()
    if generator.random() < 0.4:
        injector.kill_targets(*nodes)
    for volume in volumes:
        volume.release_space()


def promote_with_damaged_id_filter(injector: Injector) -> None:
    """The clients retry old ids in each epoch. A node whose filter lacks one would pay it twice."""
    node = injector.choose_standby()
    injector.kill_targets(node)
    injector.record_fault(damage_id_filter(injector.cluster.get_data_directory(node), injector.generator))
    injector.restore_health()
    run_required_command(injector, "switchover", "--to", node)
    injector.sleep_between(1, 2)


def get_modification_time(path: Path) -> int | None:
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return None


def promote_with_damaged_store(injector: Injector) -> None:
    """The clients may read the damaged file. A backup then reads all of it, so the node must discard it."""
    node, generator = injector.choose_standby(), injector.generator
    injector.kill_targets(node)
    data_directory = injector.cluster.get_data_directory(node)
    groups = [paths for suffix in (".sst", ".blob") if (paths := list_store_files(data_directory, suffix))]
    if not groups:
        return
    path = generator.choice(generator.choice(groups))
    description = damage_store_file(path, generator)
    injector.record_fault(description)
    damage_time = get_modification_time(path)
    injector.restore_health()
    # Both commands fail if the node detects the damage meanwhile.
    injector.run_admin_command("switchover", "--to", node)
    injector.sleep_between(1, 3)
    if damage_time is None or get_modification_time(path) != damage_time:
        return
    output_directory = injector.cluster.directory.with_name("damaged-backup")
    injector.run_admin_command("backup", "--node", node, "--to", str(output_directory))
    shutil.rmtree(output_directory, ignore_errors=True)
    deadline = time.monotonic() + RESET_TIMEOUT_SECONDS
    while get_modification_time(path) == damage_time and time.monotonic() < deadline:
        time.sleep(0.1)
    injector.record_probe("store_repair", get_modification_time(path) != damage_time, description)


def run_backup(injector: Injector) -> bool:
    confirmed_position = injector.get_confirmed_position()
    result = injector.cluster.command_line.run_with_config(
        "backup", "--to", str(injector.cluster.backup_directory), "--json")
    injector.record_fault(f"backup: exit code {result.returncode} {result.stdout.strip()} "
                          f"{result.stderr.strip()[-200:]}")
    if result.returncode == 0:
        injector.writer.append_record(Backup(json.loads(result.stdout)["position"], confirmed_position))
    return result.returncode == 0


def interrupt_backup(injector: Injector) -> None:
    """A node crashes during a backup, which is then repeated. Only the new backups are kept."""
    for directory in injector.cluster.backup_directory.glob("backup-*"):
        shutil.rmtree(directory)
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(run_backup, injector)
        injector.sleep_between(0, 1)
        injector.kill_targets(choose_node(injector))
        backup.result()
    injector.restore_health()
    for directory in injector.cluster.backup_directory.glob("backup-*"):
        shutil.rmtree(directory)
    injector.record_probe("admin_command", run_backup(injector), "backup")

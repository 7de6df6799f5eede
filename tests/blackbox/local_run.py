"""Records one run on a local cluster under injected faults."""

import random
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from pathlib import Path

from .faults.archive_scenarios import expect_intact_archive, get_status
from .faults.injector import Injector, UnhealthyCluster
from .faults.local_cluster import BLOB_PAYLOAD_SETTING, SHORT_RETENTION_SETTINGS, Layout, LocalCluster
from .faults.object_server import ObjectServer
from .faults.scenarios import SCENARIOS
from .faults.volume import Volume
from .history import Backup
from .recorder.background_load import Load
from .recorder.recorder import Recorder
from .restored_cluster import record_restore


def generate_scenarios(names: list[str], seed: int, seconds: float) -> Iterator[str]:
    """Yields shuffled rounds of `names` for `seconds`. It begins with a failover, which every run needs."""
    generator = random.Random(f"{seed}/scenarios")
    deadline = time.monotonic() + seconds
    yield "restart_primary"
    while True:
        for name in generator.sample(names, len(names)):
            if time.monotonic() > deadline:
                return
            yield name


def inject_faults(injector: Injector, scenario_names: Iterable[str], seed: int) -> None:
    injector.restore_health()
    for index, name in enumerate(scenario_names):
        # A generator for each scenario keeps later choices independent of the cluster's earlier timing.
        injector.scenario, injector.generator = name, random.Random(f"{seed}/{index}")
        injector.sleep_between(0.3, 1)
        SCENARIOS[name](injector)
        injector.scenario = f"after {name}"
        if injector.layout.restores_round_trip:
            injector.cluster.run_command("link", "main", "dr", "--rtt-ms", "4")
        injector.restore_health()


def record_local_run(binary: Path, directory: Path, seed: int, layout: Layout, load: Load,
                     scenario_names: Iterable[str], volumes: dict[str, Volume] | None = None) -> Path:
    """Returns the history directory. The cluster's data and logs stay in `directory`/cluster."""
    cluster = LocalCluster(binary, directory / "cluster", layout, volumes)
    history_directory = directory / "history"
    with ExitStack() as stack:
        for site in ("main", "dr") if layout.has_archive else ():
            cluster.object_servers[site] = ObjectServer(directory / "archive" / site)
            stack.callback(cluster.object_servers[site].stop_server)
        record_cluster(cluster, history_directory, seed, load, scenario_names)
    return history_directory


def choose_archive_restore(injector: Injector) -> list[str]:
    """Returns the options that restore the writes that are confirmed by now from one location."""
    position = injector.get_confirmed_position()
    expect_intact_archive(injector)
    injector.writer.append_record(Backup(position, position))
    server = injector.cluster.object_servers[injector.generator.choice(["main", "dr"])]
    branch = get_status(injector)["archive"]["branch"]
    return ["--archive", server.url, "--branch", branch, "--position", position]


def record_cluster(cluster: LocalCluster, history_directory: Path, seed: int, load: Load,
                   scenario_names: Iterable[str]) -> None:
    layout = cluster.layout
    restore_options = []
    try:
        cluster.start_all()
        if {*SHORT_RETENTION_SETTINGS, BLOB_PAYLOAD_SETTING} <= set(layout.settings):
            cluster.trim_log_start()
        recorder = Recorder(cluster.command_line, cluster.get_security(), history_directory, seed, load,
                            gateway_address=cluster.get_gateway_address() if load.gateway_rate else "")
        recorder.start_recording()
        injector = Injector(cluster, random.Random(seed), recorder)
        try:
            inject_faults(injector, scenario_names, seed)
            if layout.has_archive:
                restore_options = choose_archive_restore(injector)
        except UnhealthyCluster:
            pass  # The injector recorded a failed probe. The history so far is still checked.
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            injector.record_probe("cluster_command", False, str(error))
            injector.revert_faults()
        recorder.stop_recording(minimum_fault_count=2, minimum_epoch_count=2)
    finally:
        cluster.stop_all()
    if not restore_options and any(cluster.backup_directory.glob("backup-*")):
        restore_options = ["--from", str(cluster.backup_directory)]
    if restore_options:
        record_restore(cluster, restore_options, recorder.entries_file, recorder.writer)

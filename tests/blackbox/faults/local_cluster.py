"""A local cluster, controlled through `sitelog cluster`."""

import json
import os
import random
import shutil
import socket
import subprocess
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from ..command_line import CommandLine
from ..history import GATEWAY
from ..recorder.connection import Security
from .object_server import ObjectServer
from .old_transfers import OldTransfer
from .rules import NODES, RULES, SITE_LOSS_RULE, Rule
from .volume import Volume

PORT_COUNT = 120
FIRST_PORT, LAST_PORT = map(int, os.environ.get("SITELOG_BLACKBOX_PORTS", "24000-31999").split("-"))
MAX_TRIM_ROUND_COUNT = 60
CONTROL_PROCESSES = ["monitor1", "monitor2", "monitor3", "etcd1", "etcd2", "etcd3"]
ACK_LEVELS = ["received", "flushed", "replayed"]

LOG_PAYLOAD_SETTING = 'storage.payload_storage="log"'
BLOB_PAYLOAD_SETTING = 'storage.payload_storage="blob"'
SHORT_RETENTION_SETTINGS = ['storage.segment_bytes="4MiB"', 'storage.min_log_bytes="32MiB"',
                            'storage.max_log_bytes="48MiB"', 'storage.memory_bytes="128MiB"']
ARCHIVE_SETTINGS = ['storage.segment_bytes="1MiB"', 'storage.local_log_bytes="2MiB"',
                    'storage.archive_checkpoint_interval="60s"']
# Groups of settings. A random layout uses each group with probability SETTING_PROBABILITY. An empty group
# keeps the draws of recorded seeds unchanged.
SETTING_GROUPS = [
    SHORT_RETENTION_SETTINGS,
    [LOG_PAYLOAD_SETTING],
    ['replication.max_voter_lag="1MiB"'],
    [],
    ["replication.compression=true"],
    [],
]
SETTING_PROBABILITY = 0.35


@dataclass
class Layout:
    rule: Rule = RULES[0]
    has_site_loss_rule: bool = False
    has_witness: bool = True
    has_tls: bool = False
    has_archive: bool = False  # On an ObjectServer in each data site.
    has_slow_disks: bool = False
    has_intra_site_links: bool = False
    # `link --heal` keeps the round trip. Without this, the 100 or 200 ms of a scenario outlast it.
    restores_round_trip: bool = False
    ack_levels: dict[str, str] = field(default_factory=dict)
    # KEY=VALUE arguments of `cluster up --set`.
    settings: list[str] = field(default_factory=list)

    def get_sites(self) -> list[str]:
        return ["main", "dr", "witness"] if self.has_witness else ["main", "dr"]

    def get_received_nodes(self) -> set[str]:
        return {node for node, level in self.ack_levels.items() if level == "received"}

    def get_monitor_sites(self) -> dict[str, str]:
        return {"monitor1": "main", "monitor2": "dr", "monitor3": self.get_sites()[-1]}

    def format_arguments(self) -> list[str]:
        arguments = ["--rule", self.rule.text]
        if self.has_tls:
            arguments.append("--tls")
        if self.has_slow_disks:
            arguments.append("--slow-disks")
        if self.has_intra_site_links:
            arguments.append("--intra-site-links")
        if self.has_site_loss_rule:
            arguments += ["--site-loss-rule", SITE_LOSS_RULE]
        if not self.has_witness:
            arguments.append("--no-witness")
        for node, level in self.ack_levels.items():
            arguments += ["--ack", f"{node}={level}"]
        for setting in self.settings + ARCHIVE_SETTINGS * self.has_archive:
            arguments += ["--set", setting]
        return arguments


def choose_layout(generator: random.Random) -> Layout:
    has_mixed_levels = generator.random() < 0.6
    layout = Layout(
        rule=RULES[0] if generator.random() < 0.6 else generator.choice(RULES),
        has_site_loss_rule=generator.random() < 0.5,
        has_witness=generator.random() < 0.7,
        ack_levels={node: generator.choice(ACK_LEVELS) for node in sorted(NODES) if has_mixed_levels},
        settings=[setting for group in SETTING_GROUPS if generator.random() < SETTING_PROBABILITY
                  for setting in group])
    if LOG_PAYLOAD_SETTING not in layout.settings:
        layout.settings.append(BLOB_PAYLOAD_SETTING)
    layout.has_intra_site_links = generator.random() < 0.5
    return layout


def reserve_ports() -> tuple[int, socket.socket]:
    """Returns the start of PORT_COUNT free ports below the ephemeral range, and a reservation.

    The reservation is bound to the last port, which the cluster does not use. It keeps other runs out of the
    range even while processes are down. It is probed first, so that no probe takes a port of another run.
    """
    candidates = list(range(FIRST_PORT, LAST_PORT + 2 - PORT_COUNT, PORT_COUNT))
    random.SystemRandom().shuffle(candidates)
    for base_port in candidates:
        with ExitStack() as stack:
            try:
                sockets = [stack.enter_context(socket.create_server(("127.0.0.1", base_port + offset)))
                           for offset in reversed(range(PORT_COUNT))]
            except OSError:
                continue
            return base_port, sockets[0].dup()
    raise RuntimeError(f"found no {PORT_COUNT} consecutive free ports")


class LocalCluster:
    """A node that is in `volumes` keeps its data there, behind a symbolic link in `directory`."""

    def __init__(self, binary: Path, directory: Path, layout: Layout,
                 volumes: dict[str, Volume] | None = None) -> None:
        self.volumes = volumes or {}
        self.backup_directory = directory.with_name("backups")
        self.directory = directory
        self.layout = layout
        self.command_line = CommandLine(binary, directory / "cluster.toml")
        self.object_servers: dict[str, ObjectServer] = {}  # By site.
        self.old_transfers: list[OldTransfer] = []
        self._base_port, self._port_reservation = reserve_ports()

    def try_command(self, verb: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        return self.command_line.run_command("cluster", verb, "--dir", str(self.directory), *arguments)

    def run_command(self, verb: str, *arguments: str) -> None:
        result = self.try_command(verb, *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"cluster {verb} {arguments} exited with {result.returncode}: "
                               f"{result.stdout}{result.stderr}")
        if verb == "wipe":
            self._link_empty_volumes()

    def start_all(self, *arguments: str) -> None:
        self.directory.mkdir(exist_ok=True)
        for volume in self.volumes.values():
            volume.open_volume()
        self._link_empty_volumes()
        self.run_command("up", "--base-port", str(self._base_port), *self.layout.format_arguments(),
                         *arguments)
        if self.object_servers:
            self.run_command("down")
            self._add_archive_tables()
            self.run_command("up")

    def get_gateway_address(self) -> str:
        processes = json.loads(self.try_command("ps", "--json").stdout)["processes"]
        return next(str(process["client_address"]) for process in processes if process["name"] == GATEWAY)

    def get_security(self) -> Security:
        tls_directory = self.directory / "tls"
        if not self.layout.has_tls:
            return Security()
        password = (tls_directory / "writer.password").read_text().strip()
        return Security(str(tls_directory / "ca.crt"), "writer", password)

    def get_data_directory(self, node: str) -> Path:
        return (self.directory / node).resolve()

    def delete_discarded_data(self) -> None:
        """Does what docs/storage.md asks of an operator whose disks are small."""
        for volume in self.volumes.values():
            for directory in volume.data_directory.glob("aside-*"):
                shutil.rmtree(directory, ignore_errors=True)

    def write_log(self, megabytes: int) -> None:
        """Writes transfers of 20 KB outside the checked key space, at 10 MB/s."""
        self.command_line.run_with_config("bench", "--rate", "500", "--payload-bytes", "20000", "--seconds",
                                          str(megabytes / 10), "--accounts", "100", "--connections", "4",
                                          "--allow-real-accounts")

    def trim_log_start(self) -> None:
        """Writes until no node retains the start of the log, so that an empty node needs a checkpoint."""
        for _ in range(MAX_TRIM_ROUND_COUNT):
            self.write_log(10)
            status = self.command_line.get_status()
            if status is not None and all(node["log_start_lsn"] for node in status["nodes"]):
                return
        raise RuntimeError(f"the log was not trimmed after {MAX_TRIM_ROUND_COUNT} rounds of writes")

    def stop_all(self) -> None:
        if self.command_line.config_file.exists():
            self.run_command("down")
        self._port_reservation.close()

    def _add_archive_tables(self) -> None:
        credentials_file = self.directory / "archive.credentials"
        credentials_file.write_text("aws_access_key_id = test\naws_secret_access_key = test\n")
        with self.command_line.config_file.open("a") as config_file:
            for site, server in self.object_servers.items():
                config_file.write(f'\n[[archive]]\nsite = "{site}"\nurl = "{server.url}"\n'
                                  f'credentials_file = "{credentials_file}"\n')

    def _link_empty_volumes(self) -> None:
        """`cluster wipe` deletes only the link."""
        for node, volume in self.volumes.items():
            if not (self.directory / node).is_symlink():
                volume.wipe_data()
                (self.directory / node).symlink_to(volume.data_directory)

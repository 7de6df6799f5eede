"""Drives a local cluster through the sitelog command line."""

import contextlib
import json
import os
import pathlib
import ssl
import subprocess

from .disk import Disks
from .polling import RECOVERY_TIMEOUT, wait_until
from .resp import Connection

REPOSITORY_ROOT = pathlib.Path(__file__).resolve().parents[3]
BINARY = pathlib.Path(os.environ.get("SITELOG_BINARY", REPOSITORY_ROOT / "build/sitelog")).resolve()

MAIN_STANDBYS = ("main2", "main3", "main4")
MAIN_NODES = ("main1", *MAIN_STANDBYS)
DR_NODES = ("dr1", "dr2")
STANDBYS = (*MAIN_STANDBYS, *DR_NODES)
NODES = (*MAIN_NODES, *DR_NODES)

DEFAULT_RULE = "ANY 2 OF standbys AND ANY 1 OF remote"
# Several clusters fit on a small machine, and short tests cross segment boundaries.
DEFAULT_SETTINGS = {"storage.memory_bytes": "256MiB", "storage.segment_bytes": "8MiB"}
# The product's default, for the tests whose fault must not make the primary count as slow.
SLOW_PRIMARY_SETTINGS = {"replication.replace_slow_primary": "true"}
# For the tests of fast failovers. The others get `failure_timeout`, so that a busy machine causes none.
FAST_FAILOVER_SETTINGS = SLOW_PRIMARY_SETTINGS | {"timeouts.silence_timeout": "300ms"}
COMMAND_TIMEOUT = 180


def run_sitelog(*arguments, check=True, environment=None, binary=BINARY):
    """Returns the CompletedProcess, with text output. With `check`, the exit status must be 0."""
    command = [str(argument) for argument in (binary, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace",
                            timeout=COMMAND_TIMEOUT, env={**os.environ, **(environment or {})})
    assert not check or result.returncode == 0, (
        f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


class Cluster:
    """With `has_disk_faults`, `disks` injects faults into the nodes."""

    def __init__(self, directory, base_port, has_disk_faults=False):
        self.directory = directory.resolve()
        self.config_path = self.directory / "cluster.toml"
        self.base_port = base_port
        self.binary = BINARY  # Of the commands, and of the processes that they start.
        self.disks = None
        if has_disk_faults:
            self.disks = Disks(self.directory, BINARY.parent / "tests/integration/libdisk_faults.so")
        self._connections = contextlib.ExitStack()
        self._addresses = {}

    @contextlib.contextmanager
    def use_binary(self, binary):
        old_binary, self.binary = self.binary, binary
        try:
            yield
        finally:
            self.binary = old_binary

    def run_cluster_command(self, name, *arguments, check=True):
        return run_sitelog("cluster", name, "--dir", self.directory, *arguments, check=check,
                           environment=self.disks and self.disks.environment, binary=self.binary)

    def run_admin_command(self, *arguments, check=True):
        """Runs `sitelog <arguments> --config <this cluster>`."""
        return run_sitelog(*arguments, "--config", self.config_path, check=check, binary=self.binary)

    def run_json_command(self, *arguments, check=True):
        result = self.run_admin_command(*arguments, "--json", check=check)
        assert result.stdout, f"sitelog {arguments} printed no report: {result.stderr}"
        return json.loads(result.stdout)

    def start_cluster(self, *options, settings=None):
        settings = DEFAULT_SETTINGS | (settings or {})
        if not self.config_path.exists():
            settings.setdefault("timeouts.silence_timeout", settings.get("timeouts.failure_timeout", "5s"))
            # Other tests' load can make the primary slow, and most tests need to know which node it is.
            settings.setdefault("replication.replace_slow_primary", "false")
        overrides = [f"--set={key}={value}" for key, value in settings.items()]
        self.run_cluster_command("up", "--base-port", self.base_port, *options, *overrides)

    def stop_cluster(self):
        self.run_cluster_command("down")

    def kill_processes(self, *targets):
        self.run_cluster_command("kill", *targets)

    def cut_power(self, *targets):
        """Like a reboot of the hosts: the nodes lose their tokens. After kill_processes they keep them.

        With `has_power_loss`, call disks.drop_unsynced_writes as well.
        """
        self.run_cluster_command("power-loss", *targets)

    def pause_processes(self, *targets):
        self.run_cluster_command("pause", *targets)

    def resume_processes(self, *targets):
        self.run_cluster_command("resume", *targets)

    def start_processes(self, *targets):
        self.run_cluster_command("start", *targets)

    def wipe_processes(self, *targets):
        self.run_cluster_command("wipe", *targets)

    def change_link(self, source, target, *options):
        self.run_cluster_command("link", source, target, *options)

    def destroy_site(self, site):
        """Silences `site` before it dies, so that the other sites get no reset."""
        self.change_link(site, "all", "--cut")
        self.wipe_processes(site)

    def replace_site(self, site):
        """Brings a destroyed site back with empty disks."""
        self.change_link(site, "all", "--heal")
        self.start_processes(site)

    def list_processes(self):
        """Returns the entries of `cluster ps --json` by name."""
        processes = json.loads(self.run_cluster_command("ps", "--json").stdout)["processes"]
        return {process["name"]: process for process in processes}

    def list_running(self, kind):
        return [name for name, process in self.list_processes().items()
                if process["kind"] == kind and process["state"] == "running"]

    def get_address(self, name, kind="client"):
        if not self._addresses:
            self._addresses = self.list_processes()
        return self._addresses[name][f"{kind}_address"]

    def open_connection(self, name, timeout=RECOVERY_TIMEOUT):
        """The connection is closed at the end of the test. With TLS, it authenticates as the user admin."""
        tls_directory = self.directory / "tls"
        has_tls = tls_directory.exists()
        context = ssl.create_default_context(cafile=tls_directory / "ca.crt") if has_tls else None
        connection = self._connections.enter_context(Connection(self.get_address(name), timeout, context))
        if context:
            password = (tls_directory / "admin.password").read_text().strip()
            assert connection.run_command("AUTH", "admin", password) == b"OK"
        return connection

    def connect_primary(self):
        return self.open_connection(self.get_status()["primary"])

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def get_status(self):
        return self.run_json_command("status", check=False)

    def get_node_status(self, name):
        return next(node for node in self.get_status()["nodes"] if node["name"] == name)

    def wait_for_status(self, is_expected, description, timeout=RECOVERY_TIMEOUT):
        """Returns the first status that satisfies `is_expected`."""
        def get_expected_status():
            status = self.get_status()
            return is_expected(status) and status

        return wait_until(get_expected_status, description, timeout, interval=0.1)

    def wait_until_writable(self):
        return self.wait_for_status(lambda status: status["writable"], "the cluster is writable")

    def wait_for_new_epoch(self, old_epoch):
        return self.wait_for_status(lambda status: status["epoch"] > old_epoch and status["primary"],
                                    f"an epoch after {old_epoch} has a primary")

    def wait_until_healthy(self):
        """Waits until the cluster is writable, and every member is the primary or a voter and not suspect."""
        def is_healthy(status):
            return status["writable"] and all(
                node["role"] in ("primary", "standby") and not node["suspect"]
                and (node["voter"] or node["name"] == status["primary"]) for node in status["nodes"])

        return self.wait_for_status(is_healthy, "every member is healthy", timeout=2 * RECOVERY_TIMEOUT)

    def wait_for_voter_removal(self, name):
        wait_until(lambda: not self.get_node_status(name)["voter"], f"{name} is no voter", interval=0.1)

    def find_active_monitor(self):
        def list_active_monitors(status):
            return [monitor["name"] for monitor in status["monitors"] if monitor["active"]]

        return list_active_monitors(self.wait_for_status(list_active_monitors, "a monitor is active"))[0]

    def verify_replicas(self):
        self.wait_until_healthy()
        self.wait_for_status(lambda status: not any(node.get("backfill") for node in status["nodes"]),
                             "every member has the old payloads", timeout=2 * RECOVERY_TIMEOUT)
        self.run_admin_command("verify")

    def verify_log_files(self, name):
        run_sitelog("log", "dump", self.directory / name / "log")

    def format_diagnostics(self, line_count=40):
        sections = [self.run_cluster_command("ps", check=False).stdout]
        status = self.run_admin_command("status", check=False)
        sections.append(status.stdout + status.stderr)
        for path in sorted(self.directory.glob("logs/*.log")):
            lines = self.read_log(path.stem).splitlines()[-(3 if "etcd" in path.name else line_count):]
            sections.append("\n".join([f"--- {path}", *(line[:300] for line in lines)]))
        return "\n".join(sections)

    def close(self):
        self._connections.close()
        if (self.directory / "run").exists():
            self.kill_processes("all")
            self.stop_cluster()  # Removes the boot pages, which are outside the cluster's directory.

"""Runs sitelog commands against a deployment, and manages a temporary local one."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from typing import Any

Json = dict[str, Any]

BINARY = pathlib.Path(os.environ.get("SITELOG_BINARY", pathlib.Path(__file__).parents[2] / "build/sitelog"))


def run_sitelog(*arguments: object, check: bool = True) -> str:
    command = [str(argument) for argument in (BINARY, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if (check and result.returncode != 0) or not (result.stdout or result.returncode == 0):
        raise RuntimeError(
            f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


def find_node(status: Json, name: str) -> Json:
    node: Json = next(node for node in status["nodes"] if node["name"] == name)
    return node


class Deployment:
    def __init__(self, config_path: pathlib.Path) -> None:
        self.config_path = config_path

    def run_command(self, *arguments: object, check: bool = True) -> Json:
        output = run_sitelog(*arguments, "--config", self.config_path, "--json", check=check)
        report: Json = json.loads(output)
        return report

    def get_status(self) -> Json:
        return self.run_command("status", check=False)

    def start_bench(self, rate: int, seconds: float, *options: object) -> concurrent.futures.Future[Json]:
        """The future raises if the bench got a wrong answer or could not finish its checks."""
        executor = concurrent.futures.ThreadPoolExecutor(1)
        bench = executor.submit(self.run_command, "bench", "--quiet", "--rate", rate, "--seconds", seconds,
                                *options)
        executor.shutdown(wait=False)
        return bench

    def wait_until_healthy(self, primary: str | None = None) -> None:
        """Then switches over to `primary`, if that is given."""
        while not (status := self.get_status())["writable"] or not all(
                node["reachable"] and not node["suspect"] and (node["voter"] or node["role"] == "primary")
                for node in status["nodes"]):
            time.sleep(0.2)
        if primary and status["primary"] != primary:
            self.run_command("switchover", "--to", primary)
            self.wait_until_healthy()


class LocalCluster(Deployment):
    def __init__(self, directory: pathlib.Path) -> None:
        super().__init__(directory / "cluster.toml")
        self.directory = directory

    def run_cluster_command(self, name: str, *arguments: object) -> str:
        return run_sitelog("cluster", name, "--dir", self.directory, *arguments)

    def restart_with_settings(self, name: str, *settings: str) -> None:
        """Nodes that keep running keep their settings, so this configures one node differently."""
        was_primary = self.get_status()["primary"] == name
        self.run_cluster_command("kill", name)
        self.run_cluster_command("up", *(f"--set={setting}" for setting in settings))
        self.wait_until_healthy(name if was_primary else None)

    def move_data_directory(self, name: str, parent_directory: pathlib.Path) -> None:
        """Wipes the node, and restarts it with its data under `parent_directory`."""
        was_primary = self.get_status()["primary"] == name
        self.run_cluster_command("wipe", name)
        (parent_directory / name).mkdir(mode=0o700)
        (self.directory / name).symlink_to(parent_directory / name)
        self.run_cluster_command("start", name)
        self.wait_until_healthy(name if was_primary else None)

    def read_memory_mb(self, field: str) -> dict[str, int]:
        """Returns a field of /proc/<pid>/status for each running node."""
        memory_mb = {}
        for process in json.loads(self.run_cluster_command("ps", "--json"))["processes"]:
            if process["kind"] == "node" and process["pid"]:
                words = pathlib.Path(f"/proc/{process['pid']}/status").read_text().split()
                memory_mb[process["name"]] = int(words[words.index(f"{field}:") + 1]) * 1024 // 10**6
        return memory_mb

    def measure_disk_mb(self, relative_path: str) -> int:
        result = subprocess.run(["du", "-sB1MB", self.directory / relative_path], capture_output=True)
        return int(result.stdout.split()[0].rstrip(b"MB"))


@contextlib.contextmanager
def open_local_cluster(parent_directory: pathlib.Path | None, *options: object) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="sitelog-catch-up-", dir=parent_directory) as directory:
        cluster = LocalCluster(pathlib.Path(directory))
        try:
            cluster.run_cluster_command("up", *options)
            cluster.wait_until_healthy()
            yield cluster
        finally:
            if (cluster.directory / "run").exists():
                cluster.run_cluster_command("kill", "all")

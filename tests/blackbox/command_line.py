"""Runs the `sitelog` binary against one cluster configuration."""

import json
import os
import re
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

COMMAND_TIMEOUT_SECONDS = 120
DURATION_UNIT_SECONDS = {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400}

Status = dict[str, Any]


def get_default_binary() -> Path:
    return Path(os.environ.get("SITELOG_BINARY", Path(__file__).parents[2] / "build/sitelog")).resolve()


def get_joined_nodes(status: Status) -> list[str]:
    return [node["name"] for node in status["nodes"]
            if (node["voter"] or node["name"] == status["primary"]) and not node["suspect"]]


def is_healthy(status: Status) -> bool:
    return bool(status["writable"]) and len(get_joined_nodes(status)) == len(status["nodes"])


@dataclass(frozen=True)
class CommandLine:
    binary: Path
    config_file: Path

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True,
                              stdin=subprocess.DEVNULL, timeout=COMMAND_TIMEOUT_SECONDS)

    def run_with_config(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return self.run_command(*arguments, "--config", str(self.config_file))

    def load_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_file.read_text())

    def get_duration_seconds(self, section: str, key: str) -> float | None:
        duration = self.load_config().get(section, {}).get(key, "")
        match = re.fullmatch(r"(\d+)([a-z]+)", duration)
        return int(match[1]) * DURATION_UNIT_SECONDS[match[2]] if match else None

    def get_status(self) -> Status | None:
        """Returns None if `status` printed no report. Its exit code only says whether writes flow."""
        output = self.run_with_config("status", "--json").stdout
        status: Status = json.loads(output) if output.strip() else {}
        return status if status.get("nodes") else None

    def get_epochs(self) -> list[dict[str, Any]]:
        """Returns the epochs of `history`, oldest first, or none if it printed no report."""
        output = self.run_with_config("history", "--json").stdout
        epochs: list[dict[str, Any]] = json.loads(output)["epochs"] if output.strip() else []
        return epochs

    def get_log_start(self, node: str) -> str | None:
        """Returns the position before the oldest transaction that `node` retains, or None if unknown."""
        status, epochs = self.get_status() or {"nodes": []}, self.get_epochs()
        member = next((member for member in status["nodes"] if member["name"] == node), None)
        if not member or not member["log_start_lsn"] or not epochs or epochs[-1]["epoch"] < member["epoch"]:
            return None
        lsn = member["log_start_lsn"]
        return f"{max(epoch['epoch'] for epoch in epochs if epoch['start_lsn'] < lsn)}-{lsn}"

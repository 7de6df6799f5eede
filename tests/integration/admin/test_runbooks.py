"""Runs the commands of docs/runbooks.md, as they are written there."""

import os
import re
import subprocess

from ..support.cluster import BINARY, COMMAND_TIMEOUT, DEFAULT_RULE, REPOSITORY_ROOT


def run_runbook(cluster, heading):
    """Runs each shell block of the section, and expects every command to succeed."""
    text = (REPOSITORY_ROOT / "docs/runbooks.md").read_text()
    section = text.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    blocks = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    assert blocks
    environment = os.environ | {"CONFIG": str(cluster.config_path),
                                "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    for block in blocks:
        subprocess.run(["bash", "-ec", block], env=environment, check=True, timeout=COMMAND_TIMEOUT)


def test_drill_and_failback_lose_nothing(cluster, load):
    run_runbook(cluster, "Disaster-recovery drill")
    cluster.cut_power("main")
    load.wait_for_confirmations()
    assert cluster.get_status()["primary"] == "dr1"
    cluster.start_processes("main")
    cluster.wait_until_healthy()
    run_runbook(cluster, "Failback")
    status = cluster.get_status()
    assert (status["primary"], status["rule"]) == ("main1", DEFAULT_RULE)
    load.finish_and_verify()

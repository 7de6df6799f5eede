"""Private mount and network namespaces, and volumes in them. They need root."""

import os
import subprocess
import sys

from .cluster import require_condition


def run_system_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    require_condition(result.returncode == 0, f"{arguments} failed: {result.stderr}")


def enter_private_namespaces():
    """Executes this script again in private mount and network namespaces, which end with its processes."""
    if os.environ.get("SITELOG_IN_NAMESPACES") != "1":
        os.environ["SITELOG_IN_NAMESPACES"] = "1"
        os.execvp("unshare", ["unshare", "--mount", "--net", sys.executable, *sys.orig_argv[1:]])
    run_system_command("ip", "link", "set", "lo", "up")

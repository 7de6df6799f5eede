"""Private mount and network namespaces, and volumes in them. They need root."""

import os
import shutil
import subprocess
import sys

from .cluster import require_condition


def run_system_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    require_condition(result.returncode == 0, f"{arguments} failed: {result.stderr}")


def enter_mount_namespace():
    """Executes this script again in a private mount namespace, whose mounts end with its processes."""
    if os.environ.get("SITELOG_IN_MOUNT_NAMESPACE") != "1":
        os.environ["SITELOG_IN_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.orig_argv[1:]])


def enter_private_namespaces():
    """Executes this script again in private mount and network namespaces, which end with its processes."""
    if os.environ.get("SITELOG_IN_NAMESPACES") != "1":
        os.environ["SITELOG_IN_NAMESPACES"] = "1"
        os.execvp("unshare", ["unshare", "--mount", "--net", sys.executable, *sys.orig_argv[1:]])
    run_system_command("ip", "link", "set", "lo", "up")


def move_to_tmpfs(directory, mount_options):
    """Makes `directory`, which no process may be using, a tmpfs volume with the same files."""
    os.rename(directory, directory + ".old")
    os.mkdir(directory)
    run_system_command("mount", "-t", "tmpfs", "-o", "mode=700," + mount_options, "none", directory)
    run_system_command("cp", "-a", directory + ".old/.", directory)
    shutil.rmtree(directory + ".old")

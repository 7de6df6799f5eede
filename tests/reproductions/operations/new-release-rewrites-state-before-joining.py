"""A node of release 0.4.0 makes its 0.3.0 directory unusable for 0.3.0 although it has never joined a
cluster.

A standby of a running 0.3.0 cluster crashes after the package is installed (step 2 of the upgrade), so 0.4.0
starts on its directory. It cannot join. The operator then starts 0.3.0 again. The control restarts the node
with 0.3.0 only. SITELOG_PREVIOUS_BINARY is the path of release 0.3.0.
"""

import json
import os
import pathlib
import subprocess
import time

from ..support.cluster import require_condition, run_script, wait_until


def run_scenario(cluster, options):
    new_binary = cluster.binary
    cluster.binary = require_condition(
        os.environ.get("SITELOG_PREVIOUS_BINARY"), "SITELOG_PREVIOUS_BINARY is not set"
    )
    cluster.run_cluster_command("up", "--base-port", cluster.base_port, "--sites", "main=3,dr=1")
    processes = json.loads(cluster.run_cluster_command("ps", "--json"))["processes"]
    cluster.addresses = {process["name"]: process.get("client_address") for process in processes}
    cluster.create_accounts()
    cluster.confirm_transfers("main1", "t", 100)
    pid = cluster.get_pid("main2")
    arguments = pathlib.Path(f"/proc/{pid}/cmdline").read_bytes().decode().split("\0")[1:-1]
    cluster.run_cluster_command("kill", "main2")
    if not options.control:
        os.mkdir(os.path.join(options.directory, "runtime"), 0o700)
        environment = dict(os.environ, RUNTIME_DIRECTORY=os.path.join(options.directory, "runtime"))
        process = subprocess.Popen(
            [new_binary, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=environment
        )
        time.sleep(5)
        process.terminate()
        process.wait(20)
    position = cluster.confirm_transfers("main1", "u", 1)["u0"]
    cluster.run_program("cluster", "start", "--dir", cluster.directory, "main2")
    if wait_until(
        lambda: isinstance(cluster.try_command("main2", "AFTER", position, "TRANSFER.GET", "u0"), list),
        15,
        0.3,
    ):
        return False, "release 0.3.0 rejoined with the directory of main2"
    return (
        True,
        f"release 0.3.0 did not rejoin: {cluster.read_process_log('main2').strip().splitlines()[-1][-300:]}",
    )


run_script(__doc__, run_scenario)

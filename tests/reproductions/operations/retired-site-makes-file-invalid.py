"""After the runbook "Retiring members" for the site `dr`, no process can start, because of the rule in the
file.

The file's rule is documented to have no effect after `init`. The script follows the runbook, deletes the two
nodes from the file, and starts a standby again that has crashed. The control also sets the new rule in the
file.
"""

import re
import subprocess
import time

from ..support.cluster import DR_NODES, require_condition, run_script, wait_until


def run_scenario(cluster, options):
    cluster.start_cluster(settings=["timeouts.silence_timeout=5s"])
    cluster.wait_until_healthy()
    cluster.create_accounts()
    cluster.run_cluster_command("wipe", *DR_NODES)
    for arguments in (
        ("rule", "set", "ANY 1 OF standbys"),
        *(("member", "remove", name) for name in DR_NODES),
    ):
        require_condition(
            wait_until(lambda: cluster.run_admin_command(*arguments).returncode == 0, 30, 0.5),
            f"{arguments} failed",
        )
    with open(cluster.config_path) as file:
        text = re.sub(r'\[\[node\]\]\nname = "dr\d"\n(\w+ = .*\n)+', "", file.read())
    edited_path = cluster.config_path + ".edited"
    with open(edited_path, "w") as file:
        file.write(('rule = "ANY 1 OF standbys"\n' if options.control else "") + text)
    cluster.run_cluster_command("kill", "main4")
    node = subprocess.Popen(
        [cluster.binary, "node", "--config", edited_path, "--name", "main4"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        time.sleep(3)
        status = cluster.run_program("status", "--config", edited_path)
        if node.poll() is None:
            return status.returncode != 0, f"main4 runs, and status exits with {status.returncode}"
        message = node.stderr.read().split(".edited")[-1].splitlines()[0]
        return True, f"main4 exits with {node.returncode}, and status with {status.returncode}{message[:170]}"
    finally:
        node.kill()
        node.wait()


run_script(__doc__, run_scenario)

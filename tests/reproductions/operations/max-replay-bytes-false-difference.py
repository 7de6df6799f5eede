"""`storage.max_replay_bytes` may differ between hosts, but a difference is reported and raises
SitelogSettingsDiffer.

The control changes `storage.local_log_bytes`, which is in the same list of docs/configuration.md.
"""

import json
import re
import time
import urllib.request

from ..support.cluster import run_script


def run_scenario(cluster, options):
    cluster.start_cluster(settings=["timeouts.silence_timeout=5s"])
    key = "local_log_bytes" if options.control else "max_replay_bytes"
    with open(cluster.config_path) as file:
        text = file.read()
    cluster.run_cluster_command("terminate", "dr2")
    with open(cluster.config_path, "w") as file:
        file.write(text.replace("[storage]\n", f'[storage]\n{key} = "1GiB"\n'))
    cluster.run_cluster_command("start", "dr2")
    cluster.wait_until_healthy()
    time.sleep(1)
    processes = json.loads(cluster.run_cluster_command("ps", "--json"))["processes"]
    address = next(process["http_address"] for process in processes if process["name"] == "monitor1")
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as response:
        count = float(
            re.search(r"^sitelog_cluster_differing_settings (\S+)", response.read().decode(), re.M)[1]
        )
    warnings = [warning for warning in cluster.get_status()["warnings"] if key in warning]
    return bool(count or warnings), f"cluster_differing_settings={count:.0f} warnings={warnings}"


run_script(__doc__, run_scenario)

"""redis-py's client_info() raises KeyError on a node and on a gateway. The control calls client_list().

Needs Debian's python3-redis, and so /usr/bin/python3.
"""

import subprocess

from ..support.cluster import require_condition, run_script


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--sites", "main=2,dr=1", settings=["storage.memory_bytes=128MiB", "timeouts.silence_timeout=5s"]
    )
    method = "client_list" if options.control else "client_info"
    errors = {}
    for name in ("main1", "gateway"):
        host, port = cluster.addresses[name].rsplit(":", 1)
        program = f"import redis; redis.Redis({host!r}, {port}, socket_timeout=20).{method}()"
        result = subprocess.run(["/usr/bin/python3", "-c", program], capture_output=True, text=True)
        if result.returncode != 0:
            errors[name] = result.stderr.splitlines()[-1]
            require_condition(errors[name].startswith("KeyError"), errors[name])
    return bool(errors), f"{method}() raised {errors}"


run_script(__doc__, run_scenario)

"""`member can-stop --host` counts the file's endpoints instead of etcd's members, and approves the loss of
the majority.

A fourth etcd member was added for a planned move, and has not been started. The witness is then stopped after
an approval, and the primary crashes. The control adds no member.
"""

import subprocess
import time

from ..support.cluster import require_condition, run_script, wait_until
from ..support.loopback_hosts import HOSTS, LoopbackHosts, get_service_address


def run_scenario(cluster, options):
    with LoopbackHosts(cluster, options) as hosts:
        hosts.start_cluster()
        if not options.control:
            command = [
                "etcdctl",
                "--endpoints",
                hosts.endpoints[0],
                "member",
                "add",
                "etcd4",
                f"--peer-urls=http://127.0.1.30:{options.base_port + 5}",
            ]
            require_condition(
                wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 30, 1),
                "member add failed",
            )
        answer = hosts.run_command("member", "can-stop", "--host", get_service_address("witness1"))
        if answer.returncode != 0:
            return False, f"can-stop refused the host: {(answer.stdout + answer.stderr).strip()[:120]}"
        hosts.stop_host("witness1")
        time.sleep(3)
        hosts.stop_host("main1")
        if wait_until(lambda: any(hosts.try_write(host) == "OK" for host in HOSTS[1:6]), 35, 0.5):
            return False, "can-stop approved the host, and a failover worked"
        return True, f"can-stop said {answer.stdout.strip()!r}, and no failover followed within 35 s"


run_script(__doc__, run_scenario)

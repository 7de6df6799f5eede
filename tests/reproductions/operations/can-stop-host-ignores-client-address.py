"""`member can-stop --host` approves a host whose node is needed, if that host has two addresses.

Each host has a replication address (peer_address) and a service address (client_address and etcd), both on
loopback here. dr2 is down, so writes depend on dr1. The command is given the service address of dr1's host.
In the control, each host has one address.
"""

import time

from ..support.cluster import require_condition, run_script, wait_until
from ..support.loopback_hosts import LoopbackHosts, get_service_address


def run_scenario(cluster, options):
    with LoopbackHosts(cluster, options, has_replication_network=not options.control) as hosts:
        hosts.start_cluster()
        hosts.stop_host("dr2")
        time.sleep(3)
        require_condition(
            wait_until(lambda: hosts.try_write("main1") == "OK", 20), "writes stopped without dr2"
        )
        answer = hosts.run_command("member", "can-stop", "--host", get_service_address("dr1"))
        if answer.returncode != 0:
            return False, f"can-stop refused the host: {(answer.stdout + answer.stderr).strip()[:120]}"
        hosts.stop_host("dr1")
        time.sleep(3)
        if wait_until(lambda: hosts.try_write("main1") == "OK", 15, 0.5):
            return False, "can-stop approved the host, and writes continued"
        return (
            True,
            f"can-stop said {answer.stdout.strip()!r}, and writes then got {hosts.try_write('main1')[:60]!r}",
        )


run_script(__doc__, run_scenario)

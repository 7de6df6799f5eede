"""Measures a fault that comes from outside, such as cutting the power of the primary's host.

1. On every host, run `serve --name NAME`. It runs that host's processes until it is interrupted.
2. On the witness, run `load`. It makes main1 the primary, and prints a JSON row when the load has ended.
3. Meanwhile, cut main1's power. Once the host is back, repeat its `serve`, which reopens the data.
4. On the witness, run `check`. It waits for every node, and compares the replicas.

Remove --dir on every host before the next run, so that no backoff from an earlier failover applies.
"""

import argparse
import signal
import sys
import time
from typing import Any

from ..size import print_row
from .host import POLL_SECONDS, Host
from .layout import WITNESS, add_layout_options, make_layout
from .suites import GATEWAY_ADDRESS, Case

STEP_TIMEOUT_SECONDS = 90


def serve_host(host: Host) -> None:
    host.layout.directory.mkdir(exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    try:
        host.open_cluster(Case("power-loss", has_gateway=True), host.binary)
        signal.pause()
    finally:
        host.kill_processes(list(host.processes))


def wait_for_all_nodes(host: Host, deadline: float) -> Any:
    """Returns the first status in which writes flow and every standby is a healthy voter."""
    while True:
        status = host.fetch_status(deadline)
        if status["writable"] and all(node["healthy_voter"] or node["name"] == status["primary"]
                                      for node in status["nodes"]):
            return status
        time.sleep(POLL_SECONDS)


def measure_load(host: Host, arguments: argparse.Namespace) -> bool:
    deadline = time.time() + STEP_TIMEOUT_SECONDS
    while host.fetch_status(deadline)["cluster_id"] is None:
        host.run_command(deadline, "init")
    wait_for_all_nodes(host, deadline)
    host.switch_over(deadline, "main1")
    first_epoch = wait_for_all_nodes(host, deadline)["epoch"]
    time.sleep(max(0, arguments.start_time - time.time()))
    options = f"--rate {arguments.rate} {arguments.bench_options}"
    options += f" --gateway {GATEWAY_ADDRESS}" if arguments.path == "gateway" else ""
    deadline = time.time() + arguments.seconds + STEP_TIMEOUT_SECONDS
    with print_row(path=arguments.path, rate=arguments.rate, start_time=time.time()) as row:
        row.update(host.run_bench(deadline, Case("power-loss", options, arguments.seconds)))
        status = host.fetch_status(deadline)
        row.update(epoch_count=status["epoch"] - first_epoch, primary=status["primary"])
    return bool(row["verified"]) and row["wrong_count"] == 0


def check_replicas(host: Host) -> bool:
    deadline = time.time() + STEP_TIMEOUT_SECONDS
    wait_for_all_nodes(host, deadline)
    results = [host.run_command(deadline, command) for command in ("history", "verify")]
    print(*(result.stdout + result.stderr for result in results), sep="\n")
    return all(result.returncode == 0 for result in results)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.machines.power_loss", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=("serve", "load", "check"))
    add_layout_options(parser)
    parser.add_argument("--name", default=WITNESS, help="This host's name in --hosts")
    parser.add_argument("--path", choices=("gateway", "direct"), default="gateway")
    parser.add_argument("--rate", type=int, default=40_000, help="Transfers per second")
    parser.add_argument("--seconds", type=int, default=15, help="The length of the load")
    parser.add_argument("--start-time", type=float, default=0, help="The load waits for this Unix time")
    arguments = parser.parse_args()
    host = Host(make_layout(arguments), arguments.name)
    host.binary = arguments.binary
    if arguments.name not in host.layout.addresses:
        parser.error(f"--name {arguments.name} is not in --hosts")
    if arguments.step == "serve":
        serve_host(host)
        return 0
    return int(not (measure_load(host, arguments) if arguments.step == "load" else check_replicas(host)))


if __name__ == "__main__":
    sys.exit(main())

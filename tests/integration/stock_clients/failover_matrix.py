"""Measures how long after the cluster each stock client resumes, with TLS and passwords, for each fault.

Run it as `python3 -m tests.integration.stock_clients.failover_matrix`. It prints a JSON line for each run,
and exits with status 1 if a client exceeds --limit.

Given an account, each client program transfers 1 from "source" to it under new ids, prints each id and its
position, and stops at the end of its standard input. A direct client retries each id until it is confirmed. A
gateway's client fails at the first error.
"""

import argparse
import contextlib
import json
import pathlib
import shlex
import sys
import tempfile
import threading
import time

from ..support.cluster import STANDBYS, Cluster
from ..support.polling import RECOVERY_TIMEOUT
from ..support.programs import PYTHON, Program
from ..support.resp import is_position, parse_map, parse_position

DIRECTORY = pathlib.Path(__file__).parent
GATEWAY_CLIENT_COMMANDS = {"redis-py": [PYTHON, DIRECTORY / "redis_py_load.py", "blocking"],
                           "redis-py-asyncio": [PYTHON, DIRECTORY / "redis_py_load.py", "asyncio"],
                           "ioredis": ["node", DIRECTORY / "javascript_load.mjs", "ioredis"],
                           "node-redis": ["node", DIRECTORY / "javascript_load.mjs", "node-redis"],
                           "redis-cli": [DIRECTORY / "redis_cli_gateway_load.sh"]}
DIRECT_CLIENT_COMMANDS = {"redis-py-sentinel": [PYTHON, DIRECTORY / "redis_py_load.py", "sentinel"],
                          "ioredis-sentinel": ["node", DIRECTORY / "javascript_load.mjs", "sentinel"]}
CLIENT_COMMANDS = GATEWAY_CLIENT_COMMANDS | DIRECT_CLIENT_COMMANDS
CLUSTER_OPTIONS = ("--tls", "--site-loss-rule", "ANY 1 OF standbys")
FAULTS = {"crash": lambda cluster: cluster.kill_processes("main1"),
          "pause": lambda cluster: cluster.pause_processes("main1"),
          "paused-site": lambda cluster: cluster.pause_processes("main"),
          "cut-off-site": lambda cluster: cluster.change_link("main", "all", "--cut")}
POLL_INTERVAL = 0.01


def create_accounts(cluster, names):
    replies = cluster.connect_primary().run_pipeline(
        [("ACCOUNT.CREATE", "source", "BALANCE", 10**9), *(("ACCOUNT.CREATE", name) for name in names)])
    assert all(map(is_position, replies)), replies


def wait_for_confirmations(programs):
    for program in programs.values():
        program.wait_for_lines(len(program.read_lines()) + 20)


def finish_and_verify(cluster, programs, old_epoch):
    """Checks that each program went on after `old_epoch`, and that each of its transfers happened once."""
    confirmations = {name: [line.split() for line in program.finish()] for name, program in programs.items()}
    primary = cluster.connect_primary()
    for name, pairs in confirmations.items():
        transfer_ids, positions = zip(*pairs)
        assert int(positions[0].split("-")[0]) <= old_epoch < int(positions[-1].split("-")[0]), name
        replies = primary.run_pipeline([("TRANSFER.GET", transfer_id) for transfer_id in transfer_ids])
        assert tuple(parse_map(reply)["position"].decode() for reply in replies) == positions, name
        assert parse_map(primary.run_command("ACCOUNT.GET", name))["balance"] == len(positions), name


def measure_resume_times(cluster, programs, fault, old_epoch):
    """Returns the seconds from the fault to each program's first confirmation in a new epoch.

    The entry "cluster" is that of the first write that any former standby confirms, without discovery.
    """
    connections = {name: cluster.open_connection(name) for name in STANDBYS}
    resume_times = {}
    start_time = time.monotonic()
    deadline = start_time + RECOVERY_TIMEOUT

    def probe_node(name, connection):
        while "cluster" not in resume_times and time.monotonic() < deadline:
            try:
                connection = connection or cluster.open_connection(name)
                if connection.run_command("SET", "probe", 1) == b"OK":
                    resume_times["cluster"] = time.monotonic() - start_time
            except OSError:  # A change of the rule closes the primary's connections.
                connection = None
            time.sleep(POLL_INTERVAL)

    for entry in connections.items():
        threading.Thread(target=probe_node, args=entry, daemon=True).start()
    injection = threading.Thread(target=FAULTS[fault], args=[cluster])
    injection.start()
    while len(resume_times) <= len(programs) and time.monotonic() < deadline:
        for name in programs.keys() - resume_times.keys():
            position = programs[name].read_lines()[-1].split()[-1].encode()
            if is_position(position) and parse_position(position)[0] > old_epoch:
                resume_times[name] = time.monotonic() - start_time
        time.sleep(POLL_INTERVAL)
    injection.join()
    return resume_times


def run_case(commands, fault, base_port, settings):
    """Returns the cluster's gap, and each client's delay after it, or None if that client never resumed."""
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="sitelog-matrix-")))
        cluster = stack.enter_context(contextlib.closing(Cluster(directory, base_port)))
        cluster.start_cluster(*CLUSTER_OPTIONS, settings=settings)
        old_epoch = cluster.wait_until_healthy()["epoch"]
        create_accounts(cluster, commands)
        programs = {name: stack.enter_context(contextlib.closing(Program(cluster, *command, name)))
                    for name, command in commands.items()}
        wait_for_confirmations(programs)
        times = measure_resume_times(cluster, programs, fault, old_epoch)
        finish_and_verify(cluster, {name: programs[name] for name in programs if name in times}, old_epoch)
        return times["cluster"], {name: round(times[name] - times["cluster"], 2) if name in times else None
                                  for name in programs}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", action="append", choices=FAULTS, help="repeatable; the default is all")
    parser.add_argument("--client", action="append", default=[], nargs=2, metavar=("NAME", "COMMAND"),
                        help="adds a client program; repeatable")
    parser.add_argument("--set", action="append", default=[], nargs=2, metavar=("KEY", "VALUE"),
                        help="a configuration key of the cluster; repeatable")
    parser.add_argument("--limit", type=float, default=2.5, help="seconds after the cluster (default: 2.5)")
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    commands = CLIENT_COMMANDS | {name: shlex.split(command) for name, command in options.client}
    has_miss = False
    for fault in options.fault or FAULTS:
        gap, delays = run_case(commands, fault, options.base_port, dict(options.set))
        print(json.dumps({"fault": fault, "cluster_gap_s": round(gap, 2), "delay_s": delays}), flush=True)
        has_miss |= any(delay is None or delay > options.limit for delay in delays.values())
    return int(has_miss)


if __name__ == "__main__":
    sys.exit(main())

"""Command line: `python3 -m tests.blackbox {run,record,host,check} --help`."""

import argparse
import gc
import itertools
import os
import random
import shlex
import shutil
import signal
import sys
import tempfile
import threading
from pathlib import Path

from .checker.verdict import check_history
from .command_line import CommandLine, get_default_binary
from .faults.local_cluster import choose_layout
from .faults.rules import NODES
from .faults.scenarios import SCENARIO_GROUPS, SCENARIOS, VOLUME_SCENARIO_NAMES
from .faults.volume import Volume, enter_private_mount_namespace
from .history import load_history
from .hosts.host import Host
from .hosts.schedule import create_schedule
from .local_run import generate_scenarios, record_local_run
from .recorder.background_load import Load
from .recorder.connection import Security
from .recorder.recorder import Recorder


def create_load(arguments: argparse.Namespace, has_gateway: bool = True) -> Load:
    return Load(arguments.clients, arguments.client_rate, arguments.bench_rate, arguments.bench_payload_bytes,
                tuple(arguments.bench_arguments), arguments.burst_rate, arguments.burst_probability,
                arguments.max_reference_lag_bytes, arguments.gateway_rate if has_gateway else 0)


def create_security(arguments: argparse.Namespace) -> Security:
    return Security(arguments.ca_file, arguments.user, os.environ.get("SITELOG_PASSWORD"))


def report_verdict(history_directory: Path) -> bool:
    # A long history is millions of objects without cycles, which each collection would traverse.
    gc.disable()
    verdict = check_history(load_history(history_directory))
    gc.enable()
    print(verdict.format_report(), flush=True)
    return not verdict.violations


def run_local(arguments: argparse.Namespace) -> bool:
    if arguments.volume_directory:
        enter_private_mount_namespace()
    has_passed = True
    for seed in range(arguments.seed, arguments.seed + arguments.runs):
        directory = Path(tempfile.mkdtemp(prefix=f"sitelog-blackbox-{seed}-"))
        layout = choose_layout(random.Random(seed))
        layout.settings += arguments.set
        layout.has_tls, layout.restores_round_trip = arguments.tls, arguments.restore_round_trip
        groups = arguments.group or [name for name in SCENARIO_GROUPS
                                     if name != "archive" or arguments.archive]
        layout.has_archive = arguments.archive or "archive" in groups
        layout.has_slow_disks = bool({"degradation", "partial-faults", "silent-faults"} & set(groups))
        layout.has_intra_site_links &= "degradation" in groups
        layout.has_intra_site_links |= bool({"partial-faults", "reboots", "silent-faults"} & set(groups))
        print(f"seed {seed} in {directory}: {layout.format_arguments()}", flush=True)
        volumes = {node: Volume(parent / f"{directory.name}-{node}.img", arguments.volume_bytes,
                                arguments.discard)
                   for node, parent in zip(sorted(NODES), itertools.cycle(arguments.volume_directory))}
        names = [scenario.__name__ for group in groups for scenario in SCENARIO_GROUPS[group]
                 if volumes or scenario.__name__ not in VOLUME_SCENARIO_NAMES]
        scenarios = generate_scenarios(arguments.scenario or names, seed, arguments.seconds)
        if report_verdict(record_local_run(arguments.binary, directory, seed, layout, create_load(arguments),
                                           scenarios, volumes)):
            shutil.rmtree(directory)
            for volume in volumes.values():
                volume.delete_volume()
        else:
            print(f"seed {seed} failed; its history, logs and data are in {directory}", flush=True)
            has_passed = False
    return has_passed


def record_external(arguments: argparse.Namespace) -> bool:
    if (arguments.history / "run.jsonl").exists():
        sys.exit(f"--history {arguments.history} already has a run")
    recorder = Recorder(CommandLine(arguments.binary, arguments.config), create_security(arguments),
                        arguments.history, arguments.seed, create_load(arguments, bool(arguments.gateway)),
                        not arguments.hosts, arguments.gateway)
    if arguments.hosts:
        recorder.record_deployment()
    recorder.start_recording()
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    print(f"recording for {arguments.seconds} s, or until process {os.getpid()} gets SIGTERM", flush=True)
    stop_event.wait(arguments.seconds)
    recorder.stop_recording(minimum_fault_count=0, minimum_epoch_count=arguments.minimum_epochs)
    return bool(arguments.hosts) or report_verdict(arguments.history)


def run_host(arguments: argparse.Namespace) -> bool:
    command_line = CommandLine(arguments.binary, arguments.config)
    volume = Volume(arguments.volume_file, arguments.volume_bytes) if arguments.volume_file else None
    host = Host(command_line, arguments.node, arguments.monitor, volume, arguments.history)
    host.start_processes(create_security(arguments), arguments.heartbeat_port)
    sites = {node["name"]: node["site"] for node in command_line.load_config()["node"]}
    host.run_schedule(create_schedule(sites, arguments.seed, arguments.start_time, arguments.seconds))
    return True


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--binary", type=Path, default=get_default_binary())
    common.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    common.add_argument("--seconds", type=float, default=300, help="duration of each run")

    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--clients", type=int, default=Load.client_count, help="client processes")
    load.add_argument("--client-rate", type=int, default=Load.client_rate, help="actions/s of each client")
    load.add_argument("--gateway-rate", type=int, default=60, help="further actions/s through the gateway")
    load.add_argument("--bench-rate", type=int, default=Load.bench_rate, help="background transfers/s")
    load.add_argument("--bench-payload-bytes", type=int, default=Load.bench_payload_bytes)
    load.add_argument("--bench-arguments", type=shlex.split, default=[], help="passed to `sitelog bench`")
    load.add_argument("--burst-rate", type=int, default=Load.burst_rate, help="transfers/s in a burst")
    load.add_argument("--burst-probability", type=float, default=Load.burst_probability,
                      help="share of the background load's 10 s rounds that are bursts")
    load.add_argument("--max-reference-lag-bytes", type=int,
                      help="pause the background load beyond this lag; at most half of min_log_bytes")

    volumes = argparse.ArgumentParser(add_help=False)
    volumes.add_argument("--volume-bytes", type=int, default=8 << 30, help="size of each node's volume")

    external = argparse.ArgumentParser(add_help=False)
    external.add_argument("--config", type=Path, required=True)
    external.add_argument("--history", type=Path, required=True, help="output directory")
    external.add_argument("--ca-file", help="enables TLS")
    external.add_argument("--user", help="name for AUTH, which uses the password in $SITELOG_PASSWORD")

    parser = argparse.ArgumentParser(prog="python3 -m tests.blackbox")
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", parents=[common, load, volumes],
                              help="check local clusters under random faults")
    run.add_argument("--runs", type=int, default=1, help="number of consecutive seeds")
    run.add_argument("--group", action="append", choices=SCENARIO_GROUPS, help="repeatable; default: all")
    run.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable; replaces the groups")
    run.add_argument("--set", action="append", default=[], help="passed to `sitelog cluster up`")
    run.add_argument("--tls", action="store_true")
    run.add_argument("--archive", action="store_true", help="archive the log; the group `archive` implies it")
    run.add_argument("--restore-round-trip", action="store_true",
                     help="return to 4 ms after each scenario; by default a raised round trip stays")
    run.add_argument("--volume-directory", action="append", default=[], type=Path,
                     help="repeatable; holds the nodes' volumes, for power loss and full disks; needs root")
    run.add_argument("--discard", action="store_true",
                     help="release a volume's freed blocks, so that the volumes can overcommit their disk")
    run.set_defaults(handler=run_local)

    record = commands.add_parser("record", parents=[common, load, external],
                                 help="check a cluster on other machines")
    record.add_argument("--minimum-epochs", type=int, default=2, help="fail if fewer epochs have writes")
    record.add_argument("--gateway", default="", metavar="HOST:PORT", help="gets the load of --gateway-rate")
    record.add_argument("--hosts", action="store_true",
                        help="`host` records the nodes' logs; merge the histories and run `check`")
    record.set_defaults(handler=record_external)

    host = commands.add_parser("host", parents=[common, volumes, external],
                               help="run one machine's processes under a fault schedule; needs root")
    host.add_argument("--node")
    host.add_argument("--monitor")
    host.add_argument("--volume-file", type=Path, help="X.img; the node's data_directory must be X/data")
    host.add_argument("--start-time", type=float, required=True, help="Unix time of the first fault")
    host.add_argument("--heartbeat-port", type=int, default=7420, help="UDP; the same on every host")
    host.set_defaults(handler=run_host)

    check = commands.add_parser("check", help="check a recorded history")
    check.add_argument("history", type=Path)
    check.set_defaults(handler=lambda arguments: report_verdict(arguments.history))
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.handler(parsed_arguments) else 1)

"""Command line: `python3 -m tests.blackbox {run,record,check} --help`."""

import argparse
import os
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

from .checker.verdict import check_history
from .command_line import CommandLine, get_default_binary
from .faults.local_cluster import choose_layout
from .faults.scenarios import SCENARIOS
from .history import load_history
from .local_run import generate_scenarios, record_local_run
from .recorder.connection import Security
from .recorder.recorder import Load, Recorder


def create_load(arguments: argparse.Namespace) -> Load:
    return Load(arguments.clients, arguments.client_rate, arguments.bench_rate, arguments.bench_payload_bytes)


def report_verdict(history_directory: Path) -> bool:
    verdict = check_history(load_history(history_directory))
    print(verdict.format_report(), flush=True)
    return not verdict.violations


def run_local(arguments: argparse.Namespace) -> bool:
    has_passed = True
    for seed in range(arguments.seed, arguments.seed + arguments.runs):
        directory = Path(tempfile.mkdtemp(prefix=f"sitelog-blackbox-{seed}-"))
        layout = choose_layout(random.Random(seed))
        layout.settings += arguments.set
        print(f"seed {seed} in {directory}: {layout.format_arguments()}", flush=True)
        scenarios = generate_scenarios(arguments.scenario or list(SCENARIOS), seed, arguments.seconds)
        load = create_load(arguments)
        if report_verdict(record_local_run(arguments.binary, directory, seed, layout, load, scenarios)):
            shutil.rmtree(directory)
        else:
            print(f"seed {seed} failed; its history, logs and data are in {directory}", flush=True)
            has_passed = False
    return has_passed


def record_external(arguments: argparse.Namespace) -> bool:
    if arguments.history.exists():
        sys.exit(f"--history {arguments.history} already exists")
    security = Security(arguments.ca_file, arguments.user, os.environ.get("SITELOG_PASSWORD"))
    recorder = Recorder(CommandLine(arguments.binary, arguments.config), security, arguments.history,
                        arguments.seed, create_load(arguments))
    recorder.start_recording()
    print(f"recording for {arguments.seconds} s", flush=True)
    time.sleep(arguments.seconds)
    recorder.stop_recording(minimum_fault_count=0, minimum_epoch_count=arguments.minimum_epochs)
    return report_verdict(arguments.history)


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--binary", type=Path, default=get_default_binary())
    common.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    common.add_argument("--seconds", type=float, default=300, help="duration of each run")
    common.add_argument("--clients", type=int, default=Load.client_count, help="client processes")
    common.add_argument("--client-rate", type=int, default=Load.client_rate, help="actions/s of each client")
    common.add_argument("--bench-rate", type=int, default=Load.bench_rate, help="background transfers/s")
    common.add_argument("--bench-payload-bytes", type=int, default=Load.bench_payload_bytes)

    parser = argparse.ArgumentParser(prog="python3 -m tests.blackbox")
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", parents=[common], help="check local clusters under random faults")
    run.add_argument("--runs", type=int, default=1, help="number of consecutive seeds")
    run.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable; default: all")
    run.add_argument("--set", action="append", default=[], help="passed to `sitelog cluster up`")
    run.set_defaults(handler=run_local)

    record = commands.add_parser("record", parents=[common], help="check a cluster whose faults you inject",
                                 epilog="AUTH uses the password in $SITELOG_PASSWORD.")
    record.add_argument("--config", type=Path, required=True)
    record.add_argument("--history", type=Path, required=True, help="output directory")
    record.add_argument("--minimum-epochs", type=int, default=2, help="fail if fewer epochs have writes")
    record.add_argument("--ca-file", help="enables TLS")
    record.add_argument("--user", help="name for AUTH")
    record.set_defaults(handler=record_external)

    check = commands.add_parser("check", help="check a recorded history")
    check.add_argument("history", type=Path)
    check.set_defaults(handler=lambda arguments: report_verdict(arguments.history))
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.handler(parsed_arguments) else 1)

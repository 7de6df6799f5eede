"""Command line: `python3 -m tests.blackbox.commands {run,check} --help`."""

import argparse
import gc
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from tests.integration.support.cluster import FAST_FAILOVER_SETTINGS

from .checker import check_history
from .history import Options, load_record, save_record
from .injector import FAULT_GROUPS
from .recorder import record_history

FAULT_NAMES = {name for names in FAULT_GROUPS.values() for name in names}


def parse_faults(text):
    names = [name for word in text.split(",") for name in FAULT_GROUPS.get(word, [word])]
    if unknown_names := set(names) - FAULT_NAMES:
        raise argparse.ArgumentTypeError(f"{sorted(unknown_names)} are not among {sorted(FAULT_NAMES)}")
    return names


def report_verdict(history):
    verdict = check_history(history)
    print(verdict.format_report(), flush=True)
    return not verdict.violations


def run_local(arguments):
    options = Options(
        seed=arguments.seed, seconds=arguments.seconds,
        fault_groups=arguments.faults or [FAULT_GROUPS["failures"], FAULT_GROUPS["operator"]],
        max_gap_seconds=arguments.max_gap_seconds, pause_factor=arguments.pause_factor,
        bench_rate=arguments.bench_rate,
        up_options=["--slow-disks", "--archive", "--intra-site-links", *arguments.up_option],
        settings=FAST_FAILOVER_SETTINGS | dict(setting.split("=", 1) for setting in arguments.set),
        retention_seconds=arguments.retention_seconds, is_all_replayed=arguments.all_replayed,
        gateway_binary=arguments.gateway_binary)
    directory = Path(tempfile.mkdtemp(prefix=f"sitelog-commands-{options.seed}-"))
    history = record_history(directory, options)
    save_record(directory / "history", history)
    if has_passed := report_verdict(history):
        shutil.rmtree(directory)
    else:
        print(f"seed {options.seed} failed; its history, logs and data are in {directory}")
    return has_passed


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m tests.blackbox.commands")
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="record and check a local cluster of $SITELOG_BINARY")
    run.add_argument("--seed", type=int, default=Options.seed)
    run.add_argument("--seconds", type=int, default=Options.seconds)
    run.add_argument("--faults", action="append", type=parse_faults,
                     help=f"repeatable; one injector's faults or groups, with commas: {list(FAULT_GROUPS)}")
    run.add_argument("--max-gap-seconds", type=float, default=Options.max_gap_seconds, help="between faults")
    run.add_argument("--pause-factor", type=float, default=Options.pause_factor,
                     help="scales clients' pauses")
    run.add_argument("--bench-rate", type=int, default=Options.bench_rate, help="background transfers/s")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                     help="a setting of the cluster")
    run.add_argument("--up-option", action="append", default=[], help="passed to `sitelog cluster up`")
    run.add_argument("--retention-seconds", type=int, help="sets storage.payload_retention")
    run.add_argument("--all-replayed", action="store_true",
                     help="use a rule that forbids stale direct reads; omit the faults that change it")
    run.add_argument("--gateway-binary", help="another release for both gateways")
    run.set_defaults(handler=run_local)
    check = commands.add_parser("check", help="check the history of a failed run again")
    check.add_argument("history", type=Path)
    check.set_defaults(handler=lambda arguments: report_verdict(load_record(arguments.history)))
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Stops the cluster.
    gc.disable()  # A long history is millions of objects, which each collection would traverse.
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.handler(parsed_arguments) else 1)

import argparse
import json
import pathlib
import shlex
import tempfile

from .deployment import Deployment, Json, open_local_cluster
from .machine_load import measure_disk_limit, measure_machine_load, read_cpu_ticks
from .measurements import STEPS
from .scenarios import SCENARIOS, list_up_options
from .summary import format_summary


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.catch_up",
        description="Prints figures as JSON. A command with --dir starts a local cluster, and one with "
                    "--config uses an existing deployment. See docs/catch-up.md.")
    commands = parser.add_subparsers(dest="command", required=True)
    for name, function in [*SCENARIOS.items(), *STEPS.items()]:
        command = commands.add_parser(name, help=function.__doc__, description=function.__doc__)
        if name in SCENARIOS:
            command.add_argument("--dir", type=pathlib.Path, help="parent of the temporary cluster")
            command.add_argument("--disk-dir", type=pathlib.Path, help="parent of --disk-nodes' data")
            command.add_argument("--disk-nodes", nargs="*", default=[], help="keep their data in --disk-dir")
            command.add_argument("--up", default="", help="more options of `sitelog cluster up`, in one word")
            command.add_argument("--limit-gb", type=float,
                                 help="size of the disk's measurement; 0 skips it (default: --gap-gb)")
            command.add_argument("--spare-mb-s", type=int, default=150, help="bandwidth of dr2 in a burst")
            command.add_argument("--link-mbit", type=int, default=400, help="bandwidth to a returning site")
        else:
            command.add_argument("--config", type=pathlib.Path, required=True)
        command.add_argument("--summary", action="store_true", help="print the main figures in one line")
        command.add_argument("--node", default="dr2", help="the lagging standby")
        command.add_argument("--rate", type=int, default=40_000, help="live transfers per second")
        command.add_argument("--gap-gb", type=float, default=20, help="log that the standby misses")
        command.add_argument("--fill-rate", type=int, default=80_000, help="transfers per second in the gap")
        command.add_argument("--slowest-mb-s", type=float, default=350,
                             help="the live load lasts as long as a catch-up at this rate")
        command.add_argument("--burst-rate", type=int, default=120_000, help="transfers per second")
        command.add_argument("--seconds", type=float, default=20, help="of a burst or an endurance run")
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> Json:
    if options.command in STEPS:
        return STEPS[options.command](Deployment(options.config), options)
    with tempfile.TemporaryDirectory(prefix="sitelog-disk-", dir=options.disk_dir or options.dir) as name:
        disk_directory = pathlib.Path(name)
        with open_local_cluster(options.dir, *list_up_options(options.command),
                                *shlex.split(options.up)) as cluster:
            for node in options.disk_nodes:
                cluster.move_data_directory(node, disk_directory)
            return SCENARIOS[options.command](cluster, options)


def measure_limit(options: argparse.Namespace) -> Json:
    """Runs after the scenario, so that its writes do not slow that down."""
    if options.command in STEPS or options.limit_gb == 0:
        return {}
    with tempfile.TemporaryDirectory(prefix="sitelog-disk-", dir=options.disk_dir or options.dir) as name:
        return measure_disk_limit(pathlib.Path(name), int((options.limit_gb or options.gap_gb) * 1e9))


parsed_options = parse_options()
start_ticks = read_cpu_ticks()
figures = run_benchmark(parsed_options) | measure_machine_load(start_ticks)
figures |= measure_limit(parsed_options)
if parsed_options.summary:
    print(parsed_options.command, format_summary(figures))
else:
    print(json.dumps(figures, separators=(",", ":")))

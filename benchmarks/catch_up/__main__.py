import argparse
import json
import pathlib
import shlex

from .deployment import Deployment, Json, open_local_cluster
from .measurements import watch_catch_up
from .scenarios import SCENARIOS


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.catch_up",
                                     description="Prints one scenario's figures as JSON; see docs/catch-up.md.")
    commands = parser.add_subparsers(dest="scenario", required=True)
    for name, run_scenario in SCENARIOS.items():
        command = commands.add_parser(name, help=run_scenario.__doc__, description=run_scenario.__doc__)
        command.add_argument("--dir", type=pathlib.Path, help="parent of the temporary cluster")
        command.add_argument("--up", default="", help="further options of `sitelog cluster up`, as one string")
        command.add_argument("--rate", type=int, default=40_000, help="live transfers per second")
        command.add_argument("--gap-gb", type=float, default=20, help="log that dr2 misses")
        command.add_argument("--fill-rate", type=int, default=80_000, help="transfers per second that write the gap")
        command.add_argument("--burst-rate", type=int, default=120_000, help="transfers per second in a burst")
        command.add_argument("--spare-mb-s", type=int, default=150, help="bandwidth of dr2 in a burst")
        command.add_argument("--seconds", type=float, default=20, help="length of a burst or an endurance run")
    watch = commands.add_parser("watch", help="Follow a node of an existing deployment until it is current.")
    watch.add_argument("--config", type=pathlib.Path, required=True)
    watch.add_argument("--node", required=True)
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> Json:
    if options.scenario == "watch":
        return watch_catch_up(Deployment(options.config), options.node)
    # Short retention keeps six replicas of a long run on one disk.
    settings = ["storage.payload_storage=log", "storage.max_log_bytes=1GiB"]
    if options.scenario != "empty":
        settings.append("storage.payload_retention=10s")
    up_options = [*(f"--set={setting}" for setting in settings), *shlex.split(options.up)]
    with open_local_cluster(options.dir, *up_options) as cluster:
        return SCENARIOS[options.scenario](cluster, options)


print(json.dumps(run_benchmark(parse_options())))

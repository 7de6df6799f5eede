#!/usr/bin/python3
"""Prints when each step of a failover ended, in ms after its claim, from the logs of a local cluster.

The steps are: the first and the last node received the fence, etcd had the activation, the new primary
received it, and that node served.
"""

import argparse
import json
import re
from datetime import datetime
from pathlib import Path


def read_events(directory: Path) -> list[tuple[float, str, str]]:
    """Returns the time, the process and the message of each line that sitelog logged, oldest first."""
    lines = [json.loads(line) for path in directory.glob("*.log") for line in path.read_text().splitlines()
             if line.startswith('{"time"')]
    return sorted((datetime.fromisoformat(line["time"]).timestamp(), line["process"], line["message"])
                  for line in lines)


def describe_failover(events: list[tuple[float, str, str]], epoch: str, claim_time: float) -> str:
    def find_delays(pattern: str) -> list[str]:
        return [f"{1000 * (time - claim_time):.0f}" for time, process, message in events
                if time >= claim_time and re.match(pattern, f"{process} {message}")] or ["-"]

    fence_delays = find_delays(rf"\S+ adopted record \S+ epoch=(?!{epoch} )\d+ fence_epoch={epoch} ")
    steps = {"activated": rf"\S+ activated epoch={epoch} ",
             "received": rf"(\S+) adopted record \S+ epoch={epoch} fence_epoch={epoch} primary=\1$",
             "serving": rf"\S+ serving as the primary of epoch={epoch} "}
    return " ".join([f"fence={fence_delays[0]}..{fence_delays[-1]}",
                     *(f"{name}={find_delays(pattern)[0]}" for name, pattern in steps.items())])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, metavar="LOG_DIRECTORY")
    for directory in parser.parse_args().directories:
        events = read_events(directory)
        for time, process, message in events:
            if (claim := re.match(r"claiming epoch=(\d+)", message)) and claim[1] != "1":
                print(directory.name, process, describe_failover(events, claim[1], time))


if __name__ == "__main__":
    main()

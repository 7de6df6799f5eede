#!/usr/bin/python3
"""Fails if directories under SOURCE_DIRECTORY include each other, directly or transitively.

Usage: scripts/check_include_cycles.py SOURCE_DIRECTORY

The units of each directory are its subdirectories and the set of its own files.
"""

import graphlib
import re
import sys
from collections import defaultdict
from pathlib import Path

INCLUDE_PATTERN = re.compile(r'^(?:#include|import) "([^"]+/[^"]+)"', re.MULTILINE)

# Maps an including unit to the units that it includes, each with one include directive as an example.
IncludeGraph = dict[str, dict[str, str]]


def get_unit(path: Path, depth: int) -> str:
    """Returns the directory at `depth` that contains `path`, or DIRECTORY/* for a file at `depth`."""
    return "/".join((*path.parent.parts, "*")[:depth + 1])


def read_include_graph(source_directory: Path) -> IncludeGraph:
    graph: IncludeGraph = defaultdict(dict)
    for file in sorted(source_directory.rglob("*")):
        if file.suffix not in (".cpp", ".h", ".proto"):
            continue
        path = file.relative_to(source_directory)
        for included_path in map(Path, INCLUDE_PATTERN.findall(file.read_text())):
            for depth in range(len(path.parts)):
                unit, included_unit = get_unit(path, depth), get_unit(included_path, depth)
                if unit != included_unit:
                    graph[unit].setdefault(included_unit, f"{path} includes {included_path}")
                    break
    return graph


def main() -> None:
    if len(sys.argv) != 2 or not Path(sys.argv[1]).is_dir():
        sys.exit(__doc__)
    graph = read_include_graph(Path(sys.argv[1]))
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1][::-1]
        examples = [graph[unit][included_unit] for unit, included_unit in zip(cycle, cycle[1:])]
        sys.exit("\n  ".join([f"include cycle: {' -> '.join(cycle)}", *examples]))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Enables each mutation point in turn, and fails unless a test catches it. Needs a finished build.

A point is a call `is_mutated("name")`; see src/base/mutation.h. A comment `// Catches: name, ...` above a
GoogleTest test names that test as its check. Every other point must cause a violation in a random simulation.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
POINT_PATTERN = re.compile(r'\bis_mutated\(\s*"(\w+)"\s*\)')
CATCHES_PATTERN = re.compile(r"(?m)^// Catches: (.*)\n(?=(?://.*\n)*TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)\))")
CRASH_CONTROL = "crash_control"  # Aborts the simulator, which must not count as caught.
VIOLATION_EXIT_STATUS = 3
TEST_TIMEOUT_S = 600


@dataclass(frozen=True)
class Test:
    program: str  # Relative to the build directory.
    suite: str
    name: str


def read_sources(*directories: str) -> dict[Path, str]:
    paths = [path for directory in directories for path in (ROOT / directory).rglob("*")]
    return {path: path.read_text() for path in paths if path.suffix in (".cpp", ".h")}


def find_points() -> set[str]:
    sources = read_sources("src", "tests/simulator")
    del sources[ROOT / "src/base/mutation.h"]  # It has an example.
    return {name for text in sources.values() for name in POINT_PATTERN.findall(text)}


def find_catching_tests() -> dict[str, Test]:
    tests = {}
    for path, text in read_sources("tests/unit", "tests/simulator").items():
        kind, module = path.relative_to(ROOT).parts[1:3]
        program = f"tests/{module}_test" if kind == "unit" else "tests/simulator/simulator_test"
        for names, suite, test_name in CATCHES_PATTERN.findall(text):
            for name in re.findall(r"\w+", names):
                tests[name] = Test(program, suite, test_name)
    return tests


def is_caught_by_test(build_directory: Path, name: str, test: Test) -> bool:
    full_name = f"{test.suite}.{test.name}"
    test_filter = f"--gtest_filter={full_name}:*/{full_name}/*"
    command = [str(build_directory / test.program), test_filter, "--gtest_fail_fast"]
    environment = {**os.environ, "SITELOG_MUTATION": name, "RC_PARAMS": "seed=1"}
    try:
        result = subprocess.run(command, env=environment, capture_output=True, timeout=TEST_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return False
    # A test may crash after an expectation has failed, but a crash alone does not count.
    has_failed_expectation = re.search(rb":\d+: Failure\n", result.stdout) is not None
    return has_failed_expectation or result.returncode == VIOLATION_EXIT_STATUS


def is_caught_by_simulation(build_directory: Path, name: str, seed_count: int) -> bool:
    simulator = build_directory / "tests/simulator/simulator"
    command = [str(simulator), "--mutation", name, "--seeds", str(seed_count)]
    return subprocess.run(command, capture_output=True).returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the points to check; all by default")
    parser.add_argument("--build-directory", type=Path, default=ROOT / "build")
    parser.add_argument("--seeds", type=int, default=10_000, help="the most simulations for one point")
    arguments = parser.parse_args()

    points = find_points() - {CRASH_CONTROL}
    tests = find_catching_tests()
    names = arguments.names or sorted(points | tests.keys())
    failures = [f"{name}: no such mutation point" for name in names if name not in points]
    if is_caught_by_simulation(arguments.build_directory, CRASH_CONTROL, 3):
        failures.append(f"{CRASH_CONTROL}: a crash counted as caught")

    def check_point(name: str) -> None:
        start_time = time.monotonic()
        if name in tests:
            check = f"{tests[name].suite}.{tests[name].name}"
            is_caught = is_caught_by_test(arguments.build_directory, name, tests[name])
        else:
            check = "random simulations"
            is_caught = is_caught_by_simulation(arguments.build_directory, name, arguments.seeds)
        outcome = f"{name}: {'caught' if is_caught else 'NOT caught'} by {check}"
        print(f"{outcome} ({time.monotonic() - start_time:.1f} s)\n", end="", flush=True)
        if not is_caught:
            failures.append(outcome)

    with ThreadPoolExecutor(os.cpu_count()) as executor:
        list(executor.map(check_point, [name for name in names if name in points and name in tests]))
    for name in names:  # The simulator uses every core itself.
        if name in points and name not in tests:
            check_point(name)

    print(f"{len(names)} mutations, {len(failures)} failures", *failures, sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Runs clang-tidy on source files, except those that have passed with the same input.

The input of a file is its compile command, the content of every file that it includes, .clang-tidy and the
version of clang-tidy. A pass leaves an empty file in CACHE_DIRECTORY, whose name is the hash of that input.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CACHE_DIRECTORY = Path.home() / ".cache/sitelog/clang-tidy"
# Clang cannot read GCC's precompiled headers. Without them, it also finds each missing #include.
PRECOMPILED_HEADER_OPTIONS = re.compile(r" (-fpch-preprocess|-Winvalid-pch|-include \S*cmake_pch\.hxx)")
# They do not change the parsed program.
LINK_TIME_OPTIONS = re.compile(r" -f(lto|fat-lto-objects)")


def write_database(build_directory: Path, paths: list[str]) -> tuple[Path, dict[str, str]]:
    """Writes a compilation database of `paths` for Clang. Returns its path, and the command of each file."""
    entries = [entry for entry in json.loads((build_directory / "compile_commands.json").read_text())
               if entry["file"] in paths]
    for entry in entries:
        entry["command"] = LINK_TIME_OPTIONS.sub("", PRECOMPILED_HEADER_OPTIONS.sub("", entry["command"]))
    database_path = build_directory / "lint/compile_commands.json"
    database_path.parent.mkdir(exist_ok=True)
    database_path.write_text(json.dumps(entries))
    return database_path, {entry["file"]: entry["command"] for entry in entries}


def scan_includes(database_path: Path) -> dict[str, list[str]]:
    """Omits a file that cannot be preprocessed. clang-tidy then reports its error."""
    rules = subprocess.run(["clang-scan-deps-16", "--compilation-database", database_path],
                           capture_output=True, text=True).stdout
    dependencies = [rule.split()[1:] for rule in rules.replace("\\\n", " ").splitlines()]
    return {paths[0]: paths for paths in dependencies}


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--build-directory", type=Path, default=ROOT / "build")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()

    paths = [str(path.resolve()) for path in arguments.files]
    database_path, commands = write_database(arguments.build_directory, paths)
    includes = scan_includes(database_path)
    version = subprocess.check_output(["clang-tidy-16", "--version"], text=True).splitlines()[0]
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def find_marker(path: str) -> Path | None:
        if path not in includes:
            return None
        parts = [version, commands[path], hash_file(str(ROOT / ".clang-tidy")),
                 *(f"{include} {hash_file(include)}" for include in includes[path])]
        # Without ROOT, all checkouts share the results.
        return CACHE_DIRECTORY / hashlib.sha256("\n".join(parts).replace(str(ROOT), "").encode()).hexdigest()

    markers = {path: find_marker(path) for path in paths}

    def check_file(path: str) -> bool:
        marker = markers[path]
        if marker and marker.exists():
            return True
        result = subprocess.run(["clang-tidy-16", "--quiet", "-p", database_path.parent, path],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode != 0:
            print(result.stdout, end="", flush=True)
        elif marker:
            marker.touch()
        return result.returncode == 0

    with ThreadPoolExecutor(arguments.jobs) as executor:
        return 0 if all(list(executor.map(check_file, paths))) else 1


if __name__ == "__main__":
    sys.exit(main())

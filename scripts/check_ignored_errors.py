#!/usr/bin/python3
"""Fails if C++ code takes an error of the file system for an answer, such as "the file is absent".

It rejects `value_or`, and a comparison with `true` or `false`, on the Result of these functions: those that
env/file_system.h declares, those that take a FileSystem, and those that return a Result<bool>.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path

COMMENT_OR_LITERAL = re.compile(r"""//[^\n]*|"(?:\\.|[^"\\\n])*"|(?<!\w)'(?:\\.|[^'\\\n])'""")
DECLARATION = re.compile(r"\bResult<([^;{}()]*)>\s+(\w+)\(([^;{}]*)")
CHAINED_CALL = re.compile(r"\s*\.(?:and_then|map|or_else)\(")
IGNORED_ERROR = r"\s*(?:\.value_or\(|[=!]=\s*(?:true|false)\b)"
ASSIGNMENT = re.compile(r"\b(\w+)\s*=\s*[\w:.>\-()*]*$")


def blank_comments_and_literals(text: str) -> str:
    return COMMENT_OR_LITERAL.sub(lambda match: " " * len(match[0]), text)


def find_checked_functions(sources: dict[Path, str]) -> set[str]:
    return {name for path, text in sources.items()
            for value_type, name, parameters in DECLARATION.findall(text)
            if path.name == "file_system.h" or "FileSystem&" in parameters or value_type == "bool"}


def find_scope_end(text: str, index: int, brackets: str) -> int:
    """Returns the index after the first unmatched closing bracket from `index`."""
    depth = 1
    while depth != 0 and index < len(text):
        depth += {brackets[0]: 1, brackets[1]: -1}.get(text[index], 0)
        index += 1
    return index


def find_violations(text: str, functions: set[str]) -> Iterator[tuple[int, str]]:
    """Yields the index of each violation, and the function whose error it ignores."""
    for call in re.finditer(r"\b(\w+)\(", text):
        if call[1] not in functions:
            continue
        index = find_scope_end(text, call.end(), "()")
        while chained := CHAINED_CALL.match(text, index):
            index = find_scope_end(text, chained.end(), "()")
        if use := re.compile(IGNORED_ERROR).match(text, index):
            yield use.end(), call[1]
        elif assignment := ASSIGNMENT.search(text, max(0, call.start() - 200), call.start()):
            pattern = re.compile(rf"(?<![\w*.>]){assignment[1]}{IGNORED_ERROR}")
            if use := pattern.search(text, index, find_scope_end(text, index, "{}")):
                yield use.end(), call[1]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_directory", type=Path)
    paths = sorted(parser.parse_args().source_directory.rglob("*"))
    sources = {path: blank_comments_and_literals(path.read_text())
               for path in paths if path.suffix in (".cpp", ".h")}
    functions = find_checked_functions(sources)
    exit_status = 0
    for path, text in sources.items():
        for index, function in sorted(set(find_violations(text, functions))):
            line_number = text.count("\n", 0, index) + 1
            print(f"{path}:{line_number}: this ignores an error of {function}; "
                  "only ErrorCode::kNotFound means absent")
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())

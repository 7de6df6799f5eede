"""The lint's check for include cycles between directories."""

import subprocess

import pytest

from ..support.cluster import REPOSITORY_ROOT


@pytest.mark.parametrize("includes, expected_units", [
    ({"a/x.h": "a/b/y.h", "a/b/y.h": "c/z.h", "a/b/w.h": "a/b/y.h"}, []),
    ({"a/x.h": "b/y.h", "b/w.cpp": "c/z.h", "c/v.h": "a/x.h"}, ["a", "b", "c"]),
    ({"a/x.h": "a/b/y.h", "a/b/w.h": "a/z.h"}, ["a/*", "a/b"]),
    ({"a/b/x.h": "c/y.h", "c/w.h": "a/d/z.h"}, ["a", "c"]),
])
def test_reports_the_directories_of_a_cycle(tmp_path, includes, expected_units):
    for name, included_name in includes.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f'#include "{included_name}"\n')
    result = subprocess.run([REPOSITORY_ROOT / "scripts/check_include_cycles.py", tmp_path],
                            capture_output=True, text=True)
    assert result.returncode == (1 if expected_units else 0), result.stderr
    cycle = result.stderr.partition("\n")[0].removeprefix("include cycle:")
    assert sorted(set(cycle.split()) - {"->"}) == expected_units

"""The benchmarks that the manual names start from the repository's root."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("command", [
    "benchmarks/measure.py", "benchmarks/packet_loss.py", "-m benchmarks.catch_up", "-m benchmarks.machines",
    "benchmarks/failure_gaps.py", "-m benchmarks.machines.power_loss", "-m benchmarks.size",
    "-m benchmarks.slow_primary", "benchmarks/stall_trace.py", "benchmarks/failover_steps.py",
    "benchmarks/upgrade.py"])
def test_benchmark_prints_its_usage(command):
    result = subprocess.run([sys.executable, *command.split(), "--help"], cwd=Path(__file__).parents[3],
                            capture_output=True, text=True)
    assert result.stdout.startswith("usage:"), result.stderr

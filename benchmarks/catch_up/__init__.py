"""Catch-up, burst and endurance benchmarks. Run `python3 -m benchmarks.catch_up --help`."""

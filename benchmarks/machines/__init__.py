"""Benchmarks on separate machines. Run `python3 -m benchmarks.machines --help`."""

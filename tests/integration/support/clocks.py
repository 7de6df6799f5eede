"""Starts processes with a clock that a test can set, through shifted_clock.cpp."""

import os

import pytest

from .cluster import BINARY


class ShiftedClock:
    def __init__(self, clock_id, path):
        self._clock_id = clock_id
        self._path = path
        path.touch()

    def set_offset(self, seconds):
        os.truncate(self._path, seconds)

    def add_offset(self, seconds):
        self.set_offset(self._path.stat().st_size + seconds)

    def restart_processes(self, cluster, *targets):
        """Returns the status once the cluster is healthy."""
        library_path = BINARY.parent / "tests/integration/libshifted_clock.so"
        assert library_path.exists(), f"{library_path} is missing; build the target shifted_clock"
        cluster.kill_processes(*targets)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library_path))
            patch.setenv("SHIFTED_CLOCK_ID", str(self._clock_id))
            patch.setenv("SHIFTED_CLOCK_PATH", str(self._path))
            patch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")
            cluster.start_processes(*targets)
        return cluster.wait_until_healthy()

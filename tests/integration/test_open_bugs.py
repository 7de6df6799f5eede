"""Runs the scripts of tests/reproductions, each of which shows an open bug, as expected failures.

The heavy ones run only with SITELOG_HEAVY_REPRODUCTIONS=1. See tests/reproductions/README.md.
"""

import os
import subprocess
import sys
import tempfile

import pytest

from .support.cluster import BINARY, REPOSITORY_ROOT
from .support.ports import reserve_port_range

SHOULD_RUN_HEAVY_SCRIPTS = os.environ.get("SITELOG_HEAVY_REPRODUCTIONS") == "1"
SCRIPT_TIMEOUT = 900

# Deterministic, unprivileged, and done within about 30 s.
LIGHT_SCRIPTS = [
    "clients/client-info-breaks-redis-py",
    "failover/hung-standby-counts-without-monitor",
    "operations/max-replay-bytes-false-difference",
    "operations/retired-site-makes-file-invalid",
]
HEAVY_SCRIPTS = [
    "archive/backup-calls-skipped-payloads-archived",
    "archive/promote-hangs-on-silent-location",
    "archive/silent-name-server-blocks-archive-reads",
    "archive/silent-s3-address-disables-location",
    "archive/slow-link-rotates-uploaders",
    "archive/slow-location-blocks-reads-of-healthy-one",
    "failover/cut-off-primary-outranks-received-standbys",
    "failover/lagging-standby-keeps-cut-off-primary",
    "failover/lost-name-server-erases-addresses",
    "failover/new-epoch-restarts-absence-timer",
    "failover/rebuild-waits-for-hung-primary",
    "failover/view-without-successors-blocks-failover",
    "gateway/read-pipelines-deadlock-gateway",
    "limits/expiry-falls-behind-at-peak",
    "limits/large-reads-stop-all-writes",
    "limits/large-transactions-replace-primary",
    "limits/many-store-files-abort-copy-source",
    "limits/payments-never-recover-beside-bulk-writes",
    "limits/replay-backlog-delays-failover",
    "limits/scan-evicted-below-64-scans",
    "limits/stalled-readers-block-large-payments",
    "limits/store-overload-stops-writes-and-fails-over",
    "operations/new-release-rewrites-state-before-joining",
    "storage/change-feed-stuck-after-payload-loss",
    "storage/log-position-fails-after-payload-loss",
]


class BugReproduced(Exception):
    """The script's verdict is "BUG"."""


def make_parameter(name, should_run):
    # Not strict, because a busy machine can hide a bug.
    reason = f"journal/bugs/{name.partition('/')[2]}.md"
    return pytest.param(name, marks=pytest.mark.xfail(raises=BugReproduced, run=should_run, reason=reason))


def run_reproduction(name):
    """Returns (exit status, output)."""
    with reserve_port_range() as base_port, tempfile.TemporaryDirectory(prefix="sitelog-test-") as directory:
        command = [sys.executable, "-m", "tests.reproductions." + name.replace("/", "."), "--binary", BINARY,
                   "--base-port", str(base_port), "--directory", f"{directory}/data"]
        # A file, because a child of the script could keep a pipe open.
        with open(f"{directory}/output", "w+", errors="replace") as output_file:
            with subprocess.Popen(command, cwd=REPOSITORY_ROOT, stdin=subprocess.DEVNULL, stdout=output_file,
                                  stderr=subprocess.STDOUT) as process:
                try:
                    process.wait(SCRIPT_TIMEOUT)
                finally:
                    process.terminate()  # The script stops its cluster before it exits.
            output_file.seek(0)
            return process.returncode, output_file.read()


def find_line(output, prefix):
    return next((line for line in output.splitlines() if line.startswith(prefix)), None)


@pytest.mark.parametrize("name", [
    *(make_parameter(name, True) for name in LIGHT_SCRIPTS),
    *(make_parameter(name, SHOULD_RUN_HEAVY_SCRIPTS) for name in HEAVY_SCRIPTS)])
def test_open_bug(name):
    exit_status, output = run_reproduction(name)
    print(output)
    if exit_status == 2 and (verdict := find_line(output, "PRECONDITION NOT MET: ")):
        pytest.skip(verdict)
    # An uncaught exception, or a failure of `unshare`, exits with 1 too.
    if exit_status == 1 and (verdict := find_line(output, "BUG: ")) and not find_line(output, "Traceback "):
        raise BugReproduced(verdict)
    assert exit_status == 0, output


def test_every_script_is_listed():
    paths = (REPOSITORY_ROOT / "tests/reproductions").glob("*/*.py")
    names = [f"{path.parent.name}/{path.stem}" for path in paths if path.parent.name != "support"]
    assert sorted(names) == sorted(LIGHT_SCRIPTS + HEAVY_SCRIPTS)

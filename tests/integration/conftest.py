"""Fixtures for tests on real processes. $SITELOG_BINARY selects the binary; the default is build/sitelog.

A failed test shows the end of every process's log and keeps the logs. All other data is deleted.
"""

import contextlib
import pathlib
import shutil
import tempfile

import pytest

pytest.register_assert_rewrite(f"{__package__}.support")

from .support.cluster import NODES, Cluster  # noqa: E402
from .support.load import Load  # noqa: E402
from .support.ports import reserve_port_range  # noqa: E402
from .support.programs import Program  # noqa: E402

_open_clusters = []


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if not report.failed:
        return
    for cluster in _open_clusters:
        report.sections.append((f"cluster {cluster.directory}", cluster.format_diagnostics()))
        if (cluster.directory / "logs").exists():
            log_directory = tempfile.mkdtemp(prefix=f"sitelog-logs-{item.originalname}-")
            shutil.copytree(cluster.directory / "logs", log_directory, dirs_exist_ok=True)
            report.sections.append(("complete logs", log_directory))


@contextlib.contextmanager
def open_cluster(has_disk_faults=False):
    """Yields a Cluster that is not started yet."""
    with reserve_port_range() as base_port, tempfile.TemporaryDirectory(prefix="sitelog-test-") as directory:
        with contextlib.closing(Cluster(pathlib.Path(directory), base_port, has_disk_faults)) as cluster:
            _open_clusters.append(cluster)
            try:
                yield cluster
            finally:
                _open_clusters.remove(cluster)


@pytest.fixture
def stopped_cluster():
    """A directory and a port range in which no cluster has been created."""
    with open_cluster() as cluster:
        yield cluster


@pytest.fixture
def make_cluster():
    """Returns make(*options of `cluster up`, settings={"section.key": value}, ...) -> a healthy Cluster.

    `has_disk_faults` enables Cluster.disks, and `has_power_loss` also its drop_unsynced_writes.
    """
    with contextlib.ExitStack() as stack:
        def make(*options, settings=None, has_disk_faults=False, has_power_loss=False):
            cluster = stack.enter_context(open_cluster(has_disk_faults or has_power_loss))
            if has_power_loss:
                cluster.disks.track_unsynced_writes(*NODES)
            cluster.start_cluster(*options, settings=settings)
            cluster.wait_until_healthy()
            return cluster

        yield make


@pytest.fixture
def cluster(make_cluster):
    """The default cluster, for this test alone."""
    return make_cluster()


@pytest.fixture(scope="module")
def shared_cluster():
    """The default cluster, for the tests of one module. They inject no faults and use distinct keys."""
    with open_cluster() as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        yield cluster


@pytest.fixture
def start_load(make_cluster):
    """Returns start(cluster) -> a Load that has confirmed transfers. It stops before the clusters do."""
    with contextlib.ExitStack() as stack:
        def start(cluster):
            load = Load(cluster)
            stack.callback(load.cancel)
            load.wait_for_confirmations()
            return load

        yield start


@pytest.fixture
def load(cluster, start_load):
    """A running Load on `cluster`. A test ends with load.finish_and_verify()."""
    return start_load(cluster)


@pytest.fixture
def start_program():
    """Returns start(cluster, *command) -> a Program, which is killed at the end of the test."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(contextlib.closing(Program(*arguments)))

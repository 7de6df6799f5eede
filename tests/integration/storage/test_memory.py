"""A node stays within storage.memory_bytes plus the 0.5 GiB of docs/capacity.md."""

import ctypes
import pathlib
import re
import time

import pytest

from ..support.polling import wait_until
from ..failover.test_identity import TWO_NODES

MIB = 2**20
PR_SET_THP_DISABLE = 41


@pytest.fixture
def disable_huge_pages():
    """For the processes that the test starts. Otherwise their memory can grow by 2 MiB at any time."""
    def set_disabled(is_disabled):
        assert ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, *map(ctypes.c_ulong, (is_disabled, 0, 0, 0))) == 0

    set_disabled(True)
    yield
    set_disabled(False)


def read_memory_bytes(cluster, name, field):
    status = pathlib.Path(f"/proc/{cluster.list_processes()[name]['pid']}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) * 1024


def test_long_keys_with_a_common_prefix_do_not_stay_in_memory(make_cluster):
    cluster = make_cluster(*TWO_NODES, settings={"storage.memory_bytes": "64MiB"})
    connection = cluster.connect_primary()
    keys = [b"%065535d" % (index * 7919 % 3000) for index in range(3000)]
    for index in range(0, len(keys), 10):
        command = ("MSET", *(word for key in keys[index:index + 10] for word in (key, 1)))
        wait_until(lambda: connection.run_command(*command) == b"OK", "the keys are confirmed")
    cluster.verify_replicas()
    assert read_memory_bytes(cluster, "dr1", "VmHWM") < (64 + 512) * MIB
    assert connection.run_command("MGET", *keys[::100]) == [b"1"] * 30


@pytest.mark.usefixtures("disable_huge_pages")
def test_frames_of_a_light_load_take_little_memory_on_the_primary(make_cluster):
    cluster = make_cluster(*TWO_NODES)
    connection = cluster.connect_primary()

    def write_with_pauses(count):
        """After each pause the primary appends a frame without records."""
        for _ in range(count):
            assert connection.run_command("SET", "key", "value") == b"OK"
            time.sleep(0.025)
        return read_memory_bytes(cluster, "main1", "RssAnon")

    first_bytes = write_with_pauses(400)  # A new node grows by 5 MB during about the first 200 writes.
    write_count = 800
    assert (write_with_pauses(write_count) - first_bytes) / write_count < 3000

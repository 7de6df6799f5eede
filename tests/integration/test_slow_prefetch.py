"""A write whose keys load for longer than the tail keeps its entries."""

import concurrent.futures
import contextlib
import random
import threading

from .support.known_bugs import expect_known_bug
from .support.polling import wait_until

VALUE_BYTES = 128 * 1024


def test_delete_of_cold_values_commits_beside_other_key_writes(make_cluster):
    cluster = make_cluster("--slow-disks", settings={"storage.memory_bytes": "64MiB",
                                                     "timeouts.failure_timeout": "60s"})
    keys = [f"document{index}" for index in range(600)]
    generator = random.Random(1)
    connection = cluster.connect_primary()
    for key in keys:
        value = generator.randbytes(VALUE_BYTES)
        wait_until(lambda: connection.run_command("SET", key, value) == b"OK", f"{key} is stored")
    cluster.run_cluster_command("disk", "main1", "--delay-ms", "5", "--reads")
    is_stopped = threading.Event()

    def write_other_key(writer):
        with contextlib.suppress(OSError):
            while not is_stopped.is_set():
                writer.run_command("SET", "other", bytes(VALUE_BYTES))

    with concurrent.futures.ThreadPoolExecutor() as pool:
        pool.submit(write_other_key, cluster.connect_primary())
        try:
            reply = connection.run_command("DEL", *keys)
        except OSError as error:
            reply = error
        finally:
            is_stopped.set()
    with expect_known_bug("delete-of-large-values-stops-payments", is_strict=False):
        assert reply == len(keys)

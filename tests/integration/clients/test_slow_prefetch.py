"""A write whose keys load for longer than the tail keeps its entries."""

import concurrent.futures
import contextlib
import random
import threading

from ..support.polling import wait_until

VALUE_BYTES = 128 * 1024


def make_cluster_with_documents(make_cluster, *options):
    """Returns a cluster, a connection to its primary, and keys whose values exceed its memory."""
    cluster = make_cluster("--slow-disks", *options, settings={"storage.memory_bytes": "64MiB",
                                                               "timeouts.failure_timeout": "60s"})
    keys = [f"document{index}" for index in range(600)]
    generator = random.Random(1)
    connection = cluster.connect_primary()
    for key in keys:
        value = generator.randbytes(VALUE_BYTES)
        wait_until(lambda: connection.run_command("SET", key, value) == b"OK", f"{key} is stored")
    return cluster, connection, keys


def test_stale_slow_prefetch_is_repeated(make_cluster):
    # Every commit set includes main1, so the monitors do not replace it for its slow disk.
    cluster, connection, keys = make_cluster_with_documents(make_cluster, "--sites", "main=1,dr=1",
                                                            "--rule", "ANY 1 OF remote")
    writer = cluster.connect_primary()
    key_count = 150
    # A stall can make a repetition exceed max_queue_delay, so each attempt has cold keys of its own.
    for offset in range(0, 3 * key_count, key_count):
        cluster.run_cluster_command("disk", "main1", "--delay-ms", "30", "--reads")
        connection.send_command("DEL", *keys[offset:offset + key_count])
        for _ in range(24):  # Evicts the tail past the position of the prefetch.
            wait_until(lambda: writer.run_command("SET", "other", bytes(4 * VALUE_BYTES)) == b"OK",
                       "the other key is stored")
        cluster.run_cluster_command("disk", "main1", "--heal")
        reply = connection.read_reply()
        if reply == key_count:
            break
    assert reply == key_count


def test_delete_of_cold_values_commits_beside_other_key_writes(make_cluster):
    cluster, connection, keys = make_cluster_with_documents(make_cluster)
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
    assert reply == len(keys)

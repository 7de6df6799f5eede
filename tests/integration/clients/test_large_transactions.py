"""Transactions near the 16 MiB limit, on a cluster whose windows, tail and segments are far smaller."""

from ..support.polling import wait_until

VALUE_BYTES = 1 << 20
KEY_COUNT = 15
SMALLEST_SETTINGS = {
    "replication.window_bytes": "1MiB", "replication.max_uncommitted_bytes": "1MiB",
    "replication.max_voter_lag": "1MiB", "storage.segment_bytes": "1MiB", "storage.memory_bytes": "64MiB",
}


def write_values(cluster, value):
    """Sets every key in one transaction, which is repeated while the primary refuses it."""
    commands = [("MULTI",), *(("SET", f"key{index}", value) for index in range(KEY_COUNT)), ("EXEC",)]

    def execute_transaction():
        with cluster.connect_primary() as connection:
            return isinstance(connection.run_pipeline(commands)[-1], list)

    wait_until(execute_transaction, "a confirmed transaction")


def test_large_transactions_survive_catch_up_and_failover(make_cluster):
    cluster = make_cluster(settings=SMALLEST_SETTINGS)
    cluster.kill_processes("dr2")
    for letter in "abc":
        write_values(cluster, letter * VALUE_BYTES)
    cluster.start_processes("dr2")
    old_epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("main1")
    cluster.wait_for_new_epoch(old_epoch)
    with cluster.connect_primary() as connection:
        for index in range(KEY_COUNT):
            assert connection.run_command("GET", f"key{index}") == b"c" * VALUE_BYTES
    write_values(cluster, "d" * VALUE_BYTES)
    cluster.start_processes("main1")
    cluster.wait_until_healthy()
    cluster.verify_replicas()

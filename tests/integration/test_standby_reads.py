"""A standby that cannot advance does not pass for one that has seen every commit."""

import contextlib

from .support.cluster import NODES
from .support.polling import wait_until
from .support.resp import get_error_code


def test_log_read_is_redirected_while_replay_is_paused(cluster):
    primary, standby = cluster.open_connection("main1"), cluster.open_connection("main2")
    _, position = primary.run_pipeline([("SET", "key", "old"), ("POSITION",)])
    assert standby.run_command("AFTER", position, "GET", "key") == b"old"
    cluster.run_admin_command("replay", "pause", "--node", "main2")
    assert primary.run_command("SET", "key", "new") == b"OK"
    wait_until(lambda: standby.run_command("LOG.READ", position) != [], "a reply other than an empty page")
    assert standby.run_command("LOG.READ", position).message == f"REDIRECT {cluster.get_address('main1')}"

    cluster.run_admin_command("replay", "resume", "--node", "main2")
    wait_until(lambda: isinstance(standby.run_command("LOG.READ", position), list), "a page")
    assert len(standby.run_command("LOG.READ", position, "BLOCK", 0)) == 1


def test_stale_replayed_standby_stops_serving_reads(make_cluster):
    cluster = make_cluster("--ack=main2=replayed")
    primary = cluster.open_connection("main1")
    _, position = primary.run_pipeline([("SET", "key", "old"), ("POSITION",)])

    def read_key(name):
        with contextlib.closing(cluster.open_connection(name)) as connection:
            return connection.run_command("AFTER", position, "GET", "key")

    wait_until(lambda: read_key("main2") == read_key("main3") == b"old", "both standbys to have the write")
    cluster.pause_processes(*(name for name in NODES if name not in ("main2", "main3")))
    wait_until(lambda: read_key("main2") != b"old", "a refusal")
    assert get_error_code(read_key("main2")) in ("REDIRECT", "TRYAGAIN")
    assert read_key("main3") == b"old"

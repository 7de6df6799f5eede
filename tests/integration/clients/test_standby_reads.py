"""A standby that cannot advance does not pass for one that has seen every commit."""

import contextlib

from ..support.cluster import NODES
from ..support.polling import wait_until
from ..support.resp import get_error_code, parse_position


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


def test_first_position_covers_a_replayed_write_after_a_read_of_another_key(make_cluster):
    cluster = make_cluster("--sites", "main=3,dr=1", "--ack", "dr1=replayed")
    primary = cluster.connect_primary()
    assert primary.run_command("SET", "other", "value") == b"OK"
    for index in range(20):
        standby = cluster.open_connection("dr1")
        assert standby.run_command("READONLY") == b"OK"
        for command in (("MULTI",), ("SET", "key", index), ("POSITION",)):
            primary.run_command(*command)
        write_position = parse_position(primary.run_command("EXEC")[1])
        assert standby.run_command("GET", "other") == b"value"
        assert parse_position(standby.run_command("POSITION")) >= write_position


def test_standby_serves_no_old_value_of_a_write_that_it_acknowledged_as_flushed(make_cluster):
    cluster = make_cluster("--sites", "main=2,dr=1",
                           "--rule", "ALL OF standbys AND ANY 1 OF remote AT replayed")
    primary, standby = cluster.open_connection("main1"), cluster.open_connection("main2")
    assert primary.run_command("SET", "key", "old") == b"OK"
    standby.run_command("READONLY")
    wait_until(lambda: standby.run_command("GET", "key") == b"old", "main2 has replayed the first write")
    cluster.run_admin_command("replay", "pause", "--node", "main2")
    assert primary.run_command("SET", "key", "new") == b"OK"
    for command in (("GET", "key"), ("SCAN", 0), ("POSITION",)):
        with cluster.open_connection("main2") as connection:
            assert get_error_code(connection.run_pipeline([("READONLY",), command])[1]) == "REDIRECT"
    cluster.run_admin_command("replay", "resume", "--node", "main2")
    wait_until(lambda: standby.run_command("GET", "key") == b"new", "main2 has replayed the second write")

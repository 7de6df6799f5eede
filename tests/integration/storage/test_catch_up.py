"""Catch-up and flow control, with limits that are small enough for gaps of a few megabytes."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from ..support.polling import wait_until
from ..support.resp import get_error_code

MIB = 2**20
VALUE_BYTES = 32 * 1024
PIPELINE_DEPTH = 8
WRITER_COUNT = 16  # Their pipelines hold 4 MiB.
SMALL_WINDOWS = {"replication.window_bytes": "4MiB", "replication.max_uncommitted_bytes": "4MiB"}
# A paced catch-up of GAP_BYTES takes over 90 s, far longer than any wait in these tests.
GAP_BYTES = 96 * MIB
GAP_STEP_BYTES = 4 * MIB
SLOW_CATCH_UP = SMALL_WINDOWS | {"replication.max_voter_lag": "8MiB", "replication.catch_up_rate": "1MiB",
                                 "replication.flow_control": "false"}


def write_values(cluster, byte_count):
    """Returns the last key and its value."""
    connection = cluster.connect_primary()
    for _ in range(byte_count // VALUE_BYTES // PIPELINE_DEPTH):
        commands = [("SET", os.urandom(8).hex(), os.urandom(VALUE_BYTES)) for _ in range(PIPELINE_DEPTH)]
        last_key_and_value = commands[-1][1:]
        while commands:  # A write that flow control delays for 500 ms gets BUSY.
            replies = connection.run_pipeline(commands)
            assert all(reply == b"OK" or get_error_code(reply) == "BUSY" for reply in replies), replies
            commands = [command for command, reply in zip(commands, replies) if reply != b"OK"]
    return last_key_and_value


def write_gap(cluster, byte_count, stopped_node):
    """Like write_values, but no running standby exceeds `max_voter_lag` and gets a paced catch-up too."""
    def is_current(status):
        return all(node["lag_bytes"] < MIB for node in status["nodes"] if node["name"] != stopped_node)

    for _ in range(byte_count // GAP_STEP_BYTES):
        last_key_and_value = write_values(cluster, GAP_STEP_BYTES)
        cluster.wait_for_status(is_current, "the running standbys are current")
    return last_key_and_value


def wait_for_source(cluster, name, source):
    def get_catch_up():
        catch_up = cluster.get_node_status(name)["catch_up"]
        return catch_up and catch_up["source"] == source and catch_up

    return wait_until(get_catch_up, f"{name} fetches from {source}", interval=0.1)


@pytest.fixture
def make_lagging_cluster(make_cluster):
    """Returns make(*options of `cluster up`) -> (cluster, key, value). dr2 is fetching from dr1, slowly."""
    def make(*options):
        cluster = make_cluster(*options, settings=SLOW_CATCH_UP)
        write_values(cluster, VALUE_BYTES * PIPELINE_DEPTH)
        cluster.verify_replicas()  # A node without any log would copy a checkpoint instead.
        cluster.kill_processes("dr2")
        key, value = write_gap(cluster, GAP_BYTES, "dr2")
        cluster.wait_for_voter_removal("dr2")
        cluster.start_processes("dr2")
        wait_for_source(cluster, "dr2", "dr1")
        return cluster, key, value

    return make


def test_lagging_standby_fetches_from_its_site_and_is_paced(make_lagging_cluster, start_load):
    cluster, _, _ = make_lagging_cluster()
    start_load(cluster).assert_writes_flow(seconds=5)
    assert not cluster.get_node_status("dr2")["voter"]
    assert wait_for_source(cluster, "dr2", "dr1")["remaining_bytes"] > GAP_BYTES / 2


def test_catch_up_yields_to_commits_and_resumes_if_their_delay_remains(make_cluster, start_load):
    max_rate = 128 * MIB
    settings = SLOW_CATCH_UP | {"replication.catch_up_rate": "128MiB",
                                "replication.max_catch_up_delay": "100ms"}
    cluster = make_cluster("--sites", "main=2,dr=1,far=1", "--rule", "ANY 1 OF site(dr)", settings=settings)
    assert cluster.get_status()["granted_catch_up_rate"] == 0
    cluster.change_link("nodes", "far1", "--bandwidth-mbit", 4, "--one-way")
    write_values(cluster, GAP_BYTES)
    load = start_load(cluster)
    load.wait_for_confirmations()

    def wait_for_rate(is_expected, description):
        cluster.wait_for_status(lambda status: is_expected(status["granted_catch_up_rate"]), description)

    wait_for_rate(lambda rate: rate == max_rate, "the granted rate is catch_up_rate")
    cluster.change_link("main", "dr", "--rtt-ms", 400)
    wait_for_rate(lambda rate: 0 < rate < max_rate / 8, "the granted rate is at its minimum")
    wait_for_rate(lambda rate: rate == max_rate, "the granted rate is catch_up_rate again")
    cluster.change_link("nodes", "far1", "--heal")
    load.finish_and_verify()


def test_uncommitted_log_does_not_stop_writes(make_cluster):
    cluster = make_cluster(settings={"replication.max_voter_lag": "1MiB"})
    cluster.change_link("main", "dr", "--rtt-ms", 400)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:  # write_values fails on NOQUORUM.
        list(executor.map(lambda _: write_values(cluster, 2 * MIB), range(WRITER_COUNT)))
    cluster.verify_replicas()


def test_awaited_standby_is_not_paced(make_lagging_cluster, start_load):
    cluster, _, _ = make_lagging_cluster()
    load = start_load(cluster)
    cluster.kill_processes("dr1")
    load.wait_for_confirmations()
    load.assert_readable("dr2")
    cluster.start_processes("dr1")
    load.finish_and_verify()


def test_writes_are_refused_with_the_time_left_until_the_standby_is_current(make_lagging_cluster, start_load):
    cluster, _, _ = make_lagging_cluster()
    load = start_load(cluster)
    cluster.change_link("main", "dr", "--bandwidth-mbit", 8)
    cluster.kill_processes("dr1")
    cluster.wait_for_status(lambda status: "s left" in status["reason"], "the status shows the time left")
    reply = cluster.open_connection("main1").run_command("SET", "refused", 1)
    assert get_error_code(reply) == "NOQUORUM"
    assert re.search(r"dr2 is \d+ MiB behind, about \d+ s left", str(reply)), reply
    load.assert_writes_blocked(seconds=3)
    cluster.change_link("main", "dr", "--heal")
    load.wait_for_confirmations()
    assert cluster.connect_primary().run_command("GET", "refused") is None
    cluster.start_processes("dr1")
    load.finish_and_verify()


def test_lagging_standby_does_not_delay_a_failover(make_lagging_cluster, start_load):
    cluster, key, value = make_lagging_cluster()
    load = start_load(cluster)
    old_epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("main1")
    primary = cluster.wait_for_new_epoch(old_epoch)["primary"]
    load.wait_for_confirmations()
    assert wait_for_source(cluster, "dr2", "dr1")["remaining_bytes"] > GAP_BYTES / 2
    load.assert_readable(primary)
    assert cluster.open_connection(primary).run_command("GET", key) == value


def test_site_loss_during_a_catch_up_loses_nothing(make_lagging_cluster, start_load):
    cluster, key, value = make_lagging_cluster("--site-loss-rule", "ANY 1 OF standbys")
    load = start_load(cluster)
    cluster.destroy_site("main")
    load.wait_for_confirmations()
    assert cluster.get_status()["primary"] == "dr1"
    assert cluster.open_connection("dr1").run_command("GET", key) == value
    load.assert_readable("dr1")
    load.assert_readable("dr2")


def test_writes_do_not_wait_for_a_site_that_returns_empty(make_cluster, start_load):
    cluster = make_cluster("--site-loss-rule", "ANY 1 OF standbys",
                           settings=SMALL_WINDOWS | {"replication.max_voter_lag": "8MiB"})
    write_values(cluster, GAP_BYTES)
    load = start_load(cluster)
    cluster.change_link("main", "dr", "--bandwidth-mbit", 8, "--one-way")  # The copy would take 100 s.
    cluster.wipe_processes("dr1", "dr2")
    cluster.start_processes("dr1", "dr2")
    cluster.wait_for_status(lambda status: status["site_loss_rule_active"], "site_loss_rule applies")
    load.wait_for_confirmations()
    cluster.change_link("main", "dr", "--heal")
    cluster.wait_for_status(lambda status: not status["site_loss_rule_active"], "the normal rule applies")
    load.finish_and_verify()


@pytest.mark.parametrize("has_flow_control", [True, False])
@pytest.mark.parametrize("spare, options", [
    pytest.param("dr2", ["--intra-site-links"], id="two_sites"),  # The cap must cover the path from dr1.
    pytest.param("far1", ["--sites", "main=4,dr=1,far=1"], id="three_sites")])
def test_flow_control_bounds_the_lag_of_the_spare(make_cluster, spare, options, has_flow_control):
    cluster = make_cluster(*options, settings=SMALL_WINDOWS | {
        "replication.flow_control": str(has_flow_control).lower(), "replication.max_spare_lag": "5MiB",
        "replication.guaranteed_rate": "500KB"})
    cluster.change_link("nodes", spare, "--bandwidth-mbit", 8, "--one-way")
    write_values(cluster, 24 * MIB)
    cluster.wait_for_status(lambda status: (status["expected_stall_ms"] or 0) > 2000,
                            f"the expected stall reflects the 1 MB/s of {spare}")
    assert (cluster.get_node_status(spare)["lag_bytes"] < 10 * MIB) == has_flow_control
    cluster.change_link("nodes", spare, "--heal")
    cluster.wait_for_status(lambda status: not status["flow_controlled"], "flow control has ended")
    cluster.verify_replicas()


def test_sixteen_nodes_in_four_sites(make_cluster, start_load):
    cluster = make_cluster("--sites", "a=4,b=4,c=4,d=4", "--rule", "ANY 2 OF local AND ANY 5 OF remote",
                           settings=SLOW_CATCH_UP | {"replication.catch_up_rate": "4MiB",
                                                     "storage.memory_bytes": "128MiB"})
    load = start_load(cluster)
    cluster.kill_processes("d4")
    write_gap(cluster, 32 * MIB, "d4")
    cluster.start_processes("d4")
    wait_for_source(cluster, "d4", "d1")
    cluster.destroy_site("a")
    load.wait_for_confirmations()
    cluster.replace_site("a")
    load.finish_and_verify()

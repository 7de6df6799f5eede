"""A node whose log no peer retains copies a checkpoint, under load."""

import re

import pytest

from ..support.damage import has_replaced_store
from ..support.polling import wait_until
from ..support.rebuild import (BLOB_PAYLOADS, LOG_PAYLOADS, finish_rebuild, wait_for_copy,
                               write_beyond_retention)
from ..support.storage import (MIB, assert_payloads, damage_payload, flip_bit, get_lsn, list_segments,
                               measure_files, run_on_primary, write_transfers)

MAIN_NODES = ("main1", "main2", "main3", "main4")
SLOW_COPY = {"replication.catch_up_rate": "3MiB"}


def wait_for_copy_progress(cluster, name):
    """Returns the catch-up status once the node has completed a few files and has more to copy."""
    def get_progress():
        catch_up = cluster.get_node_status(name)["catch_up"]
        has_files = measure_files(cluster.directory / name / "rebuild", "log/*.log") > 2 * MIB
        return has_files and catch_up and catch_up["rebuilding"] and catch_up["remaining_bytes"] and catch_up

    return wait_until(get_progress, f"{name} is rebuilding", interval=0.1)


@pytest.mark.parametrize("settings", [BLOB_PAYLOADS, LOG_PAYLOADS], ids=["blob", "log"])
@pytest.mark.parametrize("is_empty", [True, False], ids=["empty", "stale"])
def test_node_is_rebuilt_under_load(make_cluster, start_load, settings, is_empty):
    cluster = make_cluster(settings=settings)
    epoch = cluster.get_status()["epoch"]
    run_on_primary(cluster.connect_primary(), [("ACCOUNT.CREATE", "first")])
    (cluster.wipe_processes if is_empty else cluster.kill_processes)("dr2")
    positions = write_beyond_retention(cluster, "dr2")
    load = start_load(cluster)
    cluster.start_processes("dr2")
    finish_rebuild(cluster, load, "dr2", positions)
    assert "rebuilding from dr1" in cluster.read_log("dr2")
    assert cluster.get_status()["epoch"] == epoch


def test_rebuilt_node_can_be_the_primary_over_tls(make_cluster):
    cluster = make_cluster("--tls", settings=LOG_PAYLOADS)
    cluster.wipe_processes("main2")
    positions = write_beyond_retention(cluster, "main2")
    cluster.start_processes("main2")
    cluster.verify_replicas()
    assert "bytes of the checkpoint" in cluster.read_log("main2")
    cluster.run_admin_command("switchover", "--to", "main2")
    cluster.wait_until_writable()
    positions |= write_transfers(cluster.open_connection("main2"), "new", mebibytes=1)
    assert_payloads(cluster.open_connection("main2"), positions)


@pytest.mark.parametrize("is_source_killed", [False, True], ids=["receiver", "source"])
def test_rebuild_resumes_after_a_crash(make_cluster, start_load, is_source_killed):
    cluster = make_cluster(settings=LOG_PAYLOADS | SLOW_COPY)
    cluster.wipe_processes("main4")
    positions = write_beyond_retention(cluster, "main4", mebibytes=24)
    load = start_load(cluster)
    cluster.start_processes("main4")
    source = wait_for_copy_progress(cluster, "main4")["source"]
    assert re.search(f"main4.*rebuilding from {source}: .* to go", cluster.run_admin_command("status").stdout)
    inodes = {path.name: path.stat().st_ino for path in cluster.directory.glob("main4/rebuild/log/*.log")
              if int(path.name[:20]) < get_lsn(positions["old-700"])}
    assert inodes

    target = source if is_source_killed else "main4"
    cluster.kill_processes(target)
    cluster.start_processes(target)
    finish_rebuild(cluster, load, "main4", positions)
    if re.findall(r"rebuilding from (\w+)", cluster.read_log("main4"))[-1] == source:
        final_inodes = {path.name: path.stat().st_ino for path in list_segments(cluster, "main4")}
        assert inodes.items() <= final_inodes.items()
    else:
        assert is_source_killed


def test_rebuild_changes_its_source_if_that_stays_down(make_cluster, start_load):
    cluster = make_cluster(settings=LOG_PAYLOADS | SLOW_COPY)
    cluster.wipe_processes("main4")
    positions = write_beyond_retention(cluster, "main4", mebibytes=16)
    load = start_load(cluster)
    cluster.start_processes("main4")
    source = wait_for_copy_progress(cluster, "main4")["source"]
    cluster.kill_processes(source)
    wait_for_copy(cluster, "main4")
    cluster.start_processes(source)
    finish_rebuild(cluster, load, "main4", positions)


def return_main_empty(make_cluster):
    """Returns the cluster, the positions of its transfers, and the node of main that copies from dr."""
    cluster = make_cluster(settings=LOG_PAYLOADS)
    cluster.run_admin_command("switchover", "--to", "dr1")
    cluster.wait_until_writable()
    positions = write_beyond_retention(cluster, absent_name=None, mebibytes=24)
    cluster.wipe_processes(*MAIN_NODES)
    cluster.wait_for_status(lambda status: "start the missing standbys" in status["next_command"],
                            "the status advises starting main")
    cluster.change_link("dr", "main", "--bandwidth-mbit", 16, "--one-way")
    cluster.start_processes(*MAIN_NODES)
    status = cluster.wait_for_status(
        lambda status: status["reason"].count("copies from the relay") == 3 and "s left" in status["reason"],
        "one node copies across the link, and three from it")
    assert status["next_command"].startswith("wait for the standbys") and "stalled" not in status["reason"]
    return cluster, positions, re.search(r"(\w+) is rebuilding", status["reason"])[1]


def test_checkpoint_crosses_the_link_once(make_cluster):
    cluster, positions, relay = return_main_empty(make_cluster)
    wait_until(lambda: f"rebuilding from {relay}" in cluster.run_admin_command("status", check=False).stdout,
               "the status names the relay as a source")
    cluster.change_link("dr", "main", "--heal")
    cluster.verify_replicas()
    for name in MAIN_NODES:
        source_sites = set(re.findall(r"rebuilding from ([a-z]+)", cluster.read_log(name)))
        assert source_sites == {"dr" if name == relay else "main"}, name
        assert_payloads(cluster.open_connection(name), positions)


def test_paused_relay_does_not_block_its_site(make_cluster):
    cluster, positions, relay = return_main_empty(make_cluster)
    cluster.pause_processes(relay)
    cluster.change_link("dr", "main", "--heal")
    cluster.wait_until_writable()
    cluster.resume_processes(relay)
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection(relay), positions)


def damage_segment(cluster, positions):
    damage_payload(cluster, "dr1", "old-40", positions["old-40"])
    return "repaired the log"


def damage_table(cluster, positions):
    path = next(path for path in cluster.directory.glob("dr1/store/*.sst") if b"filler" in path.read_bytes())
    flip_bit(path, 1000)
    return "the store is corrupt"


def damage_blob_file(cluster, positions):
    flip_bit(min(cluster.directory.glob("dr1/store/*.blob")), 1000)
    return "the store is corrupt"


@pytest.mark.parametrize("settings, damage_source", [
    (LOG_PAYLOADS, damage_segment), (LOG_PAYLOADS, damage_table), (BLOB_PAYLOADS, damage_blob_file)])
def test_rebuild_does_not_copy_the_damage_of_its_source(make_cluster, settings, damage_source):
    cluster = make_cluster(settings=settings)
    cluster.wipe_processes("dr2")
    positions = write_beyond_retention(cluster, "dr2")
    expected_message = damage_source(cluster, positions)
    cluster.start_processes("dr2")
    wait_until(lambda: expected_message in cluster.read_log("dr1"), "dr1 has noticed its damage")
    if damage_source is not damage_segment:
        wait_until(lambda: has_replaced_store(cluster, "dr1"), "dr1 has replaced its store")
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection("dr2"), positions)
    assert "damaged at lsn" not in cluster.read_log("dr2") and not has_replaced_store(cluster, "dr2")


def test_obsolete_copy_is_removed(cluster):
    cluster.kill_processes("dr2")
    (cluster.directory / "dr2/rebuild/log").mkdir(parents=True)
    (cluster.directory / "dr2/rebuild/log/0.log.partial").write_bytes(bytes(MIB))
    cluster.start_processes("dr2")
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    wait_until(lambda: not list(cluster.directory.glob("dr2/rebuil*")), "the copy is removed")

"""A node joins with damage in log that it has not applied, and repairs it in place."""

import contextlib
import os
import re
import shutil
import signal

import pytest

from ..admin.test_operation_checks import wait_for_success
from ..support.cluster import DR_NODES, MAIN_NODES
from ..support.damage import (BLOCK_BYTES, THREE_SITES, TWO_NODE_NAMES, TWO_NODES, assert_node_payloads,
                              clear_log_directory, confirm_write, damage_manifest, flush_store, get_end_lsn,
                              get_log_health, make_sector_unreadable, remove_store_files, start_in_background,
                              unmount_volumes, wait_for_flush, write_old_transfers)
from ..support.directories import restore_files_in_place
from ..support.polling import wait_until
from ..support.storage import (MIB, SMALL_SEGMENTS, find_segment, flip_bit, get_lsn, list_segments,
                               write_transfers)

# The log of these values takes several requests.
VALUES = {f"key{index}": bytes([index]) * (MIB // 2) for index in range(5)}


def cut_power_together(cluster, *names):
    """Pauses `names` first, so that the primary has no time to issue a view without one of them."""
    cluster.pause_processes(*names)
    cluster.cut_power(*names)


def promote_node(cluster, name, *destroyed_names):
    options = [text for destroyed_name in destroyed_names for text in ("--destroyed", destroyed_name)]
    wait_for_success(cluster, "promote", "--to", name, "--accept-data-loss", *options)


def wait_for_blocked_repair(cluster, name):
    """Returns the LSN of the frame that neither `name` nor a member that it reaches can supply."""
    health = wait_until(lambda: (health := get_log_health(cluster, name)).get("repair_error") and health,
                        f"{name} reports that it cannot repair its log", interval=0.1)
    return health["first_damaged_lsn"]


def wait_for_recovery_wait(cluster, name, remedies):
    def is_waiting(status):
        assert not status["writable"]
        return (f"the log of {name} is damaged" in status["reason"]
                and any(remedy in status["next_command"] for remedy in remedies))

    cluster.wait_for_status(is_waiting, f"the recovery waits because of {name}")


def confirm_values(cluster, name):
    connection = cluster.open_connection(name)
    for key, value in VALUES.items():
        wait_until(lambda: connection.run_command("SET", key, value) == b"OK", f"{key} is confirmed")


def assert_confirmed_values(cluster):
    def read_values():
        primary = cluster.wait_until_writable()["primary"]
        with contextlib.suppress(ConnectionError):  # A deposed primary closes its connections.
            replies = cluster.open_connection(primary).run_pipeline([("GET", key) for key in VALUES])
            return all(reply is None or isinstance(reply, bytes) for reply in replies) and replies

    replies = wait_until(read_values, "the primary answers")
    assert [key for key, reply in zip(VALUES, replies) if reply != VALUES[key]] == []


def leave_values_on_one_node(cluster, holder):
    """a1 and c1 confirm VALUES. All nodes lose power, and the one that is not `holder` is rolled back."""
    [other] = {"a1", "c1"} - {holder}
    cluster.kill_processes("monitors")
    cluster.cut_power("b1")
    cluster.pause_processes(other)
    shutil.copytree(cluster.directory / other, cluster.directory / "snapshot")
    cluster.resume_processes(other)
    confirm_values(cluster, "a1")
    cut_power_together(cluster, "a1", "c1")
    restore_files_in_place(cluster.directory / "snapshot", cluster.directory / other)


def stop_node_with_pending_write(cluster, name):
    """Kills `name`, the last remote node that runs, once the primary has logged a write that it lacks."""
    primary = cluster.wait_until_writable()["primary"]
    cluster.disks.set_fault("stall", name, path_prefix="log/0")

    def try_write():  # A stall of any process can make the primary refuse one attempt.
        with contextlib.suppress(OSError):
            cluster.open_connection(primary).send_command("SET", "key", "unconfirmed")
        return any(b"unconfirmed" in path.read_bytes() for path in list_segments(cluster, primary))

    wait_until(try_write, f"{primary} has logged the write", interval=0.2)
    cluster.kill_processes(name)
    cluster.disks.clear_fault(name)


def damage_log(cluster, name, fault, lsn):
    """Damages the stopped node `name` at `lsn`, which becomes unapplied."""
    remove_store_files(cluster, name)
    if fault == "sector":
        make_sector_unreadable(cluster, name, lsn)
    elif fault == "segment":
        cluster.disks.set_fault("fail_read", name, path_prefix="log/0")
    else:
        flip_bit(*find_segment(cluster, name, lsn))


@pytest.mark.parametrize("fault", ["bit", "sector", "segment", "spare", "unused", "state"])
def test_only_remote_node_rejoins_with_its_damage(make_cluster, fault):
    cluster = make_cluster(has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    stop_node_with_pending_write(cluster, "dr1")
    if fault == "spare":
        (cluster.directory / "dr1/log/spare-999").write_bytes(bytes(BLOCK_BYTES))
        cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/spare-999")
    elif fault == "unused":
        make_sector_unreadable(cluster, "dr1", get_end_lsn(positions) + 100 * BLOCK_BYTES)
    elif fault == "state":
        flip_bit(cluster.directory / "dr1/state", 30)
        damage_log(cluster, "dr1", "sector", middle_lsn)
    else:
        damage_log(cluster, "dr1", fault, middle_lsn)
    cluster.start_processes("dr1")
    confirm_write(cluster, "later")  # It needs dr1, whose disk still has the fault.
    cluster.disks.clear_fault("dr1")
    assert_node_payloads(cluster, "dr1", positions)
    cluster.stop_cluster()
    cluster.verify_log_files("dr1")


@pytest.mark.parametrize("shorter_name", DR_NODES)
@pytest.mark.parametrize("dr1_fault, dr2_fault", [("sector", "manifest"), ("segment", "manifest"),
                                                  ("sector", "sector")])
def test_writes_resume_although_both_remote_nodes_are_damaged(make_cluster, shorter_name, dr1_fault,
                                                              dr2_fault):
    """The primary has log that neither remote node has."""
    [longer_name] = set(DR_NODES) - {shorter_name}
    cluster = make_cluster(has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes(shorter_name)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    stop_node_with_pending_write(cluster, longer_name)
    damage_log(cluster, "dr1", dr1_fault, middle_lsn)
    if dr2_fault == "manifest":
        damage_manifest(cluster, "dr2")
    else:
        damage_log(cluster, "dr2", dr2_fault, middle_lsn + middle_lsn // 2)
    cluster.start_processes(*DR_NODES)
    confirm_write(cluster, "later")
    cluster.disks.clear_all_faults()
    for name in DR_NODES:
        assert_node_payloads(cluster, name, positions)


def test_two_members_with_bad_sectors_at_different_lsns_repair_each_other(make_cluster):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=4)
    cluster.kill_processes("dr1")
    damage_log(cluster, "dr1", "sector", middle_lsn)
    make_sector_unreadable(cluster, "main1", get_end_lsn(positions) // 2)
    cluster.start_processes("dr1")
    confirm_write(cluster, "later")
    cluster.disks.clear_all_faults()
    assert_node_payloads(cluster, "dr1", positions)


@pytest.mark.parametrize("fault", ["bit", "sector"])
def test_restarted_members_with_different_holes_repair_each_other_before_a_quorum(make_cluster, fault):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cut_power_together(cluster, *TWO_NODE_NAMES)
    damage_log(cluster, "main1", fault, middle_lsn // 2)
    damage_log(cluster, "dr1", fault, middle_lsn + middle_lsn // 2)
    cluster.start_processes(*TWO_NODE_NAMES)
    confirm_write(cluster, "later")
    cluster.disks.clear_all_faults()
    for name in TWO_NODE_NAMES:
        assert_node_payloads(cluster, name, positions)


@pytest.mark.parametrize("has_damaged_marker", [False, True])
def test_sole_remote_member_needs_only_its_damaged_frame_from_the_other_site(make_cluster,
                                                                             has_damaged_marker):
    """dr1 starts during a link outage. `main` is destroyed soon after a slow link has returned."""
    cluster = make_cluster(*TWO_NODES, settings=SMALL_SEGMENTS)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    damaged_lsn = get_end_lsn(positions) - 1
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=4)
    wait_for_success(cluster, "rule", "set", "ANY 1 OF site(dr)")  # This starts an epoch.
    confirm_write(cluster, "first")
    positions |= write_transfers(cluster.connect_primary(), "last", mebibytes=4)
    cluster.cut_power("dr1")
    damage_log(cluster, "dr1", "bit", damaged_lsn)
    if has_damaged_marker:
        path = list_segments(cluster, "dr1")[-1]
        flip_bit(path, len(path.read_bytes().rstrip(b"\0")) - 1)
    cluster.change_link("main1", "dr1", "--cut")
    cluster.start_processes("dr1")
    assert wait_for_blocked_repair(cluster, "dr1") <= damaged_lsn

    cluster.change_link("main1", "dr1", "--heal", "--bandwidth-mbit", 1)  # The rest would take a minute.
    wait_for_flush(cluster, "dr1", damaged_lsn)
    cluster.destroy_site("main")
    promote_node(cluster, "dr1", "main1")
    assert_node_payloads(cluster, "dr1", positions)


def test_node_fetches_its_damaged_frame_from_a_remote_peer_that_starts_later(make_cluster):
    cluster = make_cluster("--sites", "main=1,dr=2", "--rule", "ANY 1 OF remote")
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.kill_processes("dr1")
    cluster.destroy_site("main")
    damage_log(cluster, "dr1", "bit", middle_lsn)
    cluster.start_processes("dr1")
    wait_for_blocked_repair(cluster, "dr1")
    cluster.start_processes("dr2")
    promote_node(cluster, "dr1", "main1")
    assert_node_payloads(cluster, "dr1", positions)


@pytest.mark.parametrize("fault", ["bit", "sector", "segment"])
def test_last_holder_loses_nothing_to_a_misread_that_ends(make_cluster, fault):
    """A restart during the error must not give up the log either."""
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.cut_power("dr1")
    cluster.destroy_site("main")
    damage_log(cluster, "dr1", fault, middle_lsn)
    for _ in range(2):
        cluster.kill_processes("dr1")
        cluster.start_processes("dr1")
        assert wait_for_blocked_repair(cluster, "dr1") <= middle_lsn

    if fault == "bit":
        flip_bit(*find_segment(cluster, "dr1", middle_lsn))
    cluster.disks.clear_fault("dr1")
    wait_for_flush(cluster, "dr1", get_end_lsn(positions))
    promote_node(cluster, "dr1", "main1")
    assert_node_payloads(cluster, "dr1", positions)


def test_no_restart_waits_for_a_retried_read(make_cluster):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    _, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes(*TWO_NODE_NAMES)
    damage_log(cluster, "dr1", "bit", middle_lsn)
    cluster.start_processes("dr1")
    wait_for_blocked_repair(cluster, "dr1")
    cluster.disks.set_fault("stall_read", "dr1", path_prefix="log/0")
    wait_until(lambda: cluster.disks.has_stalled_read("dr1"), "dr1 reads the frame again")
    assert cluster.get_node_status("dr1")["reachable"]
    os.kill(cluster.list_processes()["dr1"]["pid"], signal.SIGTERM)
    wait_until(lambda: "dr1" not in cluster.list_running("node"), "dr1 has stopped during the read")


def zero_block(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset - offset % BLOCK_BYTES)
        file.write(bytes(BLOCK_BYTES))


@pytest.mark.parametrize("is_reboot", [False, True])
def test_zeroed_block_and_marker_do_not_pass_for_a_torn_write(make_cluster, is_reboot):
    """No later frame records the flush, and no monitor has seen the commits."""
    cluster = make_cluster()
    cluster.kill_processes("monitors", "dr1")
    positions = write_transfers(cluster.open_connection("main1"), "new", mebibytes=1)
    cluster.pause_processes(*MAIN_NODES, "dr2")
    (cluster.cut_power if is_reboot else cluster.kill_processes)("dr2")
    cluster.wipe_processes(*MAIN_NODES)
    remove_store_files(cluster, "dr2")
    path, offset = find_segment(cluster, "dr2", get_end_lsn(positions) - 3 * BLOCK_BYTES)
    original_bytes = path.read_bytes()
    zero_block(path, offset)
    zero_block(path, original_bytes.rindex(b"SLWM"))
    cluster.start_processes("monitors", *MAIN_NODES, *DR_NODES)
    wait_for_blocked_repair(cluster, "dr2")
    cluster.run_admin_command("attest", check=False)
    status = cluster.wait_for_status(lambda status: "promote" in status["next_command"],
                                     "only a forced promotion could end the wait")
    assert not status["writable"]

    with open(path, "r+b", buffering=0) as file:  # No byte was given up.
        for block_offset in (original_bytes.rindex(b"SLWM"), offset):
            start = block_offset - block_offset % BLOCK_BYTES
            file.seek(start)
            file.write(original_bytes[start:start + BLOCK_BYTES])
    confirm_write(cluster, "later")
    assert_node_payloads(cluster, "dr1", positions)


def test_last_holder_is_promoted_with_an_unreadable_sector_in_its_applied_log(make_cluster):
    """The sector holds the end of the last frame and the write marker."""
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    positions, _ = write_old_transfers(cluster)
    end_lsn = get_end_lsn(write_transfers(cluster.connect_primary(), "new", mebibytes=1))
    wait_for_flush(cluster, "dr1", end_lsn)
    flush_store(cluster, "dr1")
    cluster.cut_power(*TWO_NODE_NAMES)
    make_sector_unreadable(cluster, "dr1", end_lsn - 1)
    cluster.start_processes("dr1")
    promote_node(cluster, "dr1", "main1")
    assert_node_payloads(cluster, "dr1", positions)


@pytest.mark.parametrize("fault", ["volume", "segment", "sector", "full", "stall"])
def test_forced_promotion_is_refused_while_a_node_runs_without_its_log(make_cluster, start_program, fault):
    cluster = make_cluster(has_disk_faults=True)
    cluster.kill_processes("dr1")
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cut_power_together(cluster, *MAIN_NODES, "dr2")
    if fault == "volume":
        clear_log_directory(cluster, "dr2")
    elif fault == "stall":
        cluster.disks.set_fault("stall_read", "dr2", path_prefix="log/0")
    elif fault == "full":
        damage_log(cluster, "dr2", "bit", get_end_lsn(positions) // 2)
        cluster.disks.set_fault("full", "dr2")
    else:
        damage_log(cluster, "dr2", fault, get_end_lsn(positions) // 2)
    start_in_background(cluster, start_program, "dr2")
    cluster.start_processes("dr1")

    if fault not in ("stall", "full"):  # A node that hangs in its start is silent.
        wait_for_blocked_repair(cluster, "dr2")

    def is_refused():
        result = cluster.run_admin_command("promote", "--to", "dr1", "--accept-data-loss",
                                           "--destroyed", ",".join(MAIN_NODES), check=False)
        assert result.returncode != 0, result.stdout
        return re.search("dr2 (runs, and its damaged log|may hold log beyond)", result.stderr)

    wait_until(is_refused, "the promotion is refused because of dr2", interval=0.5)


@pytest.mark.parametrize("fault", ["sector", "segment", "volume"])
def test_writes_resume_after_a_power_loss_although_a_standby_cannot_read_its_log(make_cluster, fault):
    """A hidden log looks as in test_hidden_log_with_the_only_copy_is_awaited, so it needs proof."""
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("monitors")
    cut_power_together(cluster, "a1", "b1", "c1")
    if fault == "volume":
        clear_log_directory(cluster, "c1")
    else:
        damage_log(cluster, "c1", fault, middle_lsn)
    cluster.start_processes("monitors", "a1", "b1", "c1")
    if fault != "sector":
        wait_for_recovery_wait(cluster, "c1", ["attest"])
        cluster.run_admin_command("attest")
    confirm_write(cluster, "later")
    cluster.disks.clear_fault("c1")
    for name in ("b1", "c1"):
        assert_node_payloads(cluster, name, positions)


@pytest.mark.parametrize("holder, fault", [("c1", "volume"), ("c1", "sector"), ("a1", "volume")])
def test_hidden_log_with_the_only_copy_is_awaited(make_cluster, holder, fault):
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    positions, _ = write_old_transfers(cluster)
    leave_values_on_one_node(cluster, holder)
    if fault == "sector":  # In the first value. The marker still shows where the log ends.
        make_sector_unreadable(cluster, holder, get_end_lsn(positions) + 3 * BLOCK_BYTES)
    with unmount_volumes(*([cluster.directory / holder / "log"] if fault == "volume" else [])):
        cluster.start_processes("monitors", "a1", "b1", "c1")
        # If a saved view proves that the values were committed, an attestation cannot help.
        wait_for_recovery_wait(cluster, holder, ["attest", "promote"])
        cluster.kill_processes(holder)
    cluster.disks.clear_fault(holder)
    cluster.start_processes(holder)
    assert_confirmed_values(cluster)


def restart_after_repair_of_unreadable_segment(cluster):
    """c1 has the only copy of VALUES. Its read error ends after it has replaced the segment."""
    write_old_transfers(cluster)
    leave_values_on_one_node(cluster, "c1")
    cluster.disks.set_fault("fail_read", "c1", path_prefix="log/0")
    cluster.start_processes("monitors", "a1", "b1", "c1")
    wait_for_recovery_wait(cluster, "c1", ["attest", "promote"])
    wait_until(lambda: "starting a log segment" in cluster.read_log("c1"), "c1 has replaced its segment")
    cluster.kill_processes("c1")
    cluster.disks.clear_fault("c1")
    cluster.start_processes("c1")


def test_recovery_needs_no_attestation_when_the_read_error_of_a_replaced_segment_ends(make_cluster):
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    restart_after_repair_of_unreadable_segment(cluster)
    cluster.wait_until_writable()
    assert_confirmed_values(cluster)


@pytest.mark.parametrize("fault", ["middle sector", "first sector", "manifest"])
def test_damaged_primary_supplies_the_log_that_only_it_has(make_cluster, fault):
    """No frame of the current epoch precedes the first sector."""
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    _, middle_lsn = write_old_transfers(cluster)
    leave_values_on_one_node(cluster, "a1")
    if fault == "manifest":
        damage_manifest(cluster, "a1")
    else:
        damage_log(cluster, "a1", "sector", middle_lsn if fault == "middle sector" else 0)
    cluster.start_processes("monitors", "a1", "b1", "c1")
    assert_confirmed_values(cluster)


@pytest.mark.parametrize("volume_names, has_unfinished_flush",
                         [(["log"], False), (["log"], True), (["log", "store"], False)], ids=str)
def test_cluster_recovers_after_a_start_without_its_volumes(make_cluster, volume_names, has_unfinished_flush):
    cluster = make_cluster(*TWO_NODES)
    positions, _ = write_old_transfers(cluster)
    for name in TWO_NODE_NAMES:
        flush_store(cluster, name)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cut_power_together(cluster, *TWO_NODE_NAMES)
    if has_unfinished_flush:
        for name in TWO_NODE_NAMES:
            (cluster.directory / name / "store/000999.sst").touch()  # MANIFEST does not list it.
    with unmount_volumes(*(cluster.directory / name / volume
                           for name in TWO_NODE_NAMES for volume in volume_names)):
        cluster.start_processes(*TWO_NODE_NAMES)
        for name in TWO_NODE_NAMES:
            wait_for_blocked_repair(cluster, name)
        assert not cluster.get_status()["writable"]
        cluster.kill_processes(*TWO_NODE_NAMES)
    assert not list(cluster.directory.glob("*/store-corrupt"))

    cluster.start_processes(*TWO_NODE_NAMES)
    cluster.verify_replicas()
    assert_node_payloads(cluster, "dr1", positions)
    assert not list(cluster.directory.glob("*/aside-*"))


def test_old_log_volume_is_no_evidence_after_writes_to_its_mount_point(make_cluster):
    cluster = make_cluster(*TWO_NODES)
    write_old_transfers(cluster)
    cluster.cut_power("dr1")
    with unmount_volumes(cluster.directory / "dr1/log"):
        cluster.start_processes("dr1")
        cluster.wait_until_healthy()
        cluster.kill_processes("monitors")
        confirm_values(cluster, "main1")
        cut_power_together(cluster, *TWO_NODE_NAMES)
    cluster.start_processes("monitors", "dr1")
    cluster.wait_for_status(lambda status: "another log directory" in status["reason"],
                            "dr1 knows of its loss")
    cluster.run_admin_command("attest", check=False)
    cluster.start_processes("main1")
    assert_confirmed_values(cluster)


@pytest.mark.parametrize("void_count, new_count", [(1, 4), (3, 1)])
def test_restored_log_volume_does_not_revive_a_void_write(make_cluster, void_count, new_count):
    cluster = make_cluster(*THREE_SITES)
    positions, _ = write_old_transfers(cluster)
    cluster.pause_processes("b1", "c1")
    cluster.open_connection("a1").send_command("SET", "key", b"unconfirmed" * 100 * void_count)
    wait_until(lambda: any(b"unconfirmed" in path.read_bytes() for path in list_segments(cluster, "a1")),
               "a1 has logged the write", interval=0.01)
    cluster.kill_processes("a1", "b1", "c1")
    shutil.copytree(cluster.directory / "a1/log", cluster.directory / "snapshot")
    cluster.start_processes("b1", "c1")
    for index in range(new_count):
        confirm_write(cluster, f"{index}" * 400)
    cluster.start_processes("a1")
    cluster.verify_replicas()
    flush_store(cluster, "a1")
    cluster.kill_processes("a1")
    restore_files_in_place(cluster.directory / "snapshot", cluster.directory / "a1/log")
    cluster.start_processes("a1")

    start = max(positions.values(), key=get_lsn)
    expected_records = cluster.connect_primary().run_command("LOG.READ", start)
    assert len(expected_records) >= new_count

    def has_same_records():
        records = cluster.open_connection("a1").run_command("LOG.READ", start)
        assert "unconfirmed" not in repr(records)
        return records == expected_records

    wait_until(has_same_records, "a1 has repaired its log")
    cluster.verify_replicas()


def test_damaged_owner_file_is_no_loss(make_cluster):
    cluster = make_cluster(*TWO_NODES)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    cluster.kill_processes(*TWO_NODE_NAMES)
    for name in TWO_NODE_NAMES:
        flip_bit(cluster.directory / name / "log/owner", 20)
    cluster.start_processes(*TWO_NODE_NAMES)
    cluster.wait_until_writable()  # Two nodes that know of a loss would be no recovery quorum.
    cluster.verify_replicas()


def test_node_starts_although_an_owner_file_is_unreadable(make_cluster):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    cluster.kill_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/owner")
    cluster.start_processes("dr1")
    cluster.wait_until_writable()
    assert not list(cluster.directory.glob("*/aside-*"))

"""Backups are restored as docs/backup.md says, and compared with the cluster that they came from."""

import json
import pathlib
import shutil
import subprocess

import pytest

from ..support.cluster import BINARY, NODES, STANDBYS, run_sitelog
from ..support.polling import wait_until
from ..support.resp import get_error_code, parse_map, parse_position
from ..support.storage import (MIB, SHORT_LOG, SMALL_SEGMENTS, assert_payloads, damage_payload, flip_bit,
                               get_lsn, measure_files, run_on_primary, write_transfers)

ETCD_MEMBERS = ("etcd1", "etcd2", "etcd3")


def create_backup(cluster, *options):
    return cluster.run_json_command("backup", "--to", cluster.directory / "backups", *options)


def run_restore(cluster, *options, check=True):
    return cluster.run_admin_command("restore", "--from", cluster.directory / "backups", "--node", "main1",
                                     "--json", *options, check=check)


def get_digest(cluster):
    """Returns (position, state digest), on which all replicas agree."""
    cluster.wait_until_healthy()
    report = cluster.run_json_command("verify")
    return report["position"], report["nodes"][0]["state_digest"]


def destroy_cluster(cluster):
    cluster.wipe_processes(*NODES, *ETCD_MEMBERS)
    cluster.kill_processes(*cluster.list_running("monitor"))


def restore_data(cluster, *options):
    """Returns (position, state digest) of a new data directory of main1."""
    cluster.wipe_processes("main1")
    report = json.loads(run_restore(cluster, *options).stdout)
    return report["position"], report["state_digest"]


def start_restored_cluster(cluster):
    cluster.start_processes("all")
    assert "already initialized" in cluster.run_admin_command("init", check=False).stderr
    wait_until(lambda: cluster.run_admin_command("store", "rebuild", check=False).returncode == 0,
               "etcd has a leader and stores the record", interval=0.5)
    cluster.wait_until_healthy()


def assert_refused(cluster, message, *options):
    result = run_restore(cluster, *options, check=False)
    assert result.returncode != 0 and message in result.stderr, result.stderr
    assert {path.name for path in cluster.directory.glob("main1/*")} <= {"lock"}


@pytest.mark.parametrize("payload_storage", ["blob", "log"])
def test_backups_under_load_restore_a_writable_cluster(make_cluster, start_load, payload_storage):
    cluster = make_cluster(settings=SMALL_SEGMENTS | {"storage.payload_storage": payload_storage})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=24)
    load = start_load(cluster)
    first = create_backup(cluster)
    assert first["source"] in STANDBYS and first["transferred_bytes"] == first["byte_count"] > 24 * MIB
    cluster.run_admin_command("switchover", "--to", "dr1")
    load.finish_and_verify()
    expected_position, expected_digest = get_digest(cluster)
    lost_positions = write_transfers(cluster.connect_primary(), "lost", mebibytes=1)
    second = create_backup(cluster)
    assert second["source"] == first["source"] and second["transferred_bytes"] < second["byte_count"] / 2
    assert get_lsn(second["position"].encode()) >= get_lsn(lost_positions["lost-31"])
    assert second["restorable_ranges"] == [f"0-0 to {second['position']}"]

    destroy_cluster(cluster)
    assert restore_data(cluster, "--position", expected_position) == (expected_position, expected_digest)
    start_restored_cluster(cluster)
    assert get_digest(cluster)[1] == expected_digest
    load.assert_readable("dr2")
    connection = cluster.connect_primary()
    assert_payloads(connection, positions)
    assert connection.run_command("TRANSFER.GET", "lost-0") is None
    new_positions = write_transfers(connection, "new", mebibytes=2)
    reply = connection.run_command("AFTER", lost_positions["lost-0"], "GET", "key")
    assert get_error_code(reply) == "BADPOSITION"
    assert parse_position(new_positions["new-0"])[0] > parse_position(lost_positions["lost-0"])[0]
    cluster.kill_processes(cluster.get_status()["primary"])
    cluster.start_processes("all")
    cluster.verify_replicas()
    assert_payloads(cluster.connect_primary(), new_positions)
    assert "holds backups of cluster" in cluster.run_admin_command(
        "backup", "--to", cluster.directory / "backups", check=False).stderr


def test_second_restore_reuses_no_epoch_of_the_first(cluster):
    create_backup(cluster)
    positions = []
    for _ in range(2):
        destroy_cluster(cluster)
        restore_data(cluster)
        start_restored_cluster(cluster)
        positions.append(cluster.connect_primary().run_command("ACCOUNT.CREATE", "new"))
    reply = cluster.connect_primary().run_command("AFTER", positions[0], "ACCOUNT.GET", "new")
    assert get_error_code(reply) in ("BADPOSITION", "TRYAGAIN")  # An epoch that is still to come waits.


def test_restore_stops_inside_a_frame(cluster):
    connection = cluster.connect_primary()
    write_transfers(connection, "old", mebibytes=1)
    positions = connection.run_pipeline(
        [("TRANSFER", index, "source", "target", 1, "text") for index in range(200)])
    create_backup(cluster)
    destroy_cluster(cluster)
    log_path = next(cluster.directory.glob("backups/backup-*/log"))
    entries = json.loads(run_sitelog("log", "dump", "--frames", "--json", log_path).stdout)
    frame_lsns = {entry["lsn"] for entry in entries if entry["type"] == "frame"}
    index = next(index for index in range(100, 199) if get_lsn(positions[index]) not in frame_lsns)

    epoch, lsn = parse_position(positions[index])
    assert_refused(cluster, "no transaction ends at", "--position", f"{epoch}-{lsn - 1}")
    restore_data(cluster, "--position", positions[index].decode())
    start_restored_cluster(cluster)
    connection = cluster.connect_primary()
    assert parse_map(connection.run_command("ACCOUNT.GET", "target"))["balance"] == 32 + index + 1
    assert parse_map(connection.run_command("TRANSFER.GET", index))["payload"] == b"text"
    assert connection.run_command("TRANSFER.GET", index + 1) is None
    cluster.verify_replicas()


def test_trimmed_log_limits_the_positions_and_the_other_nodes_are_rebuilt(make_cluster):
    cluster = make_cluster("--tls", settings=SHORT_LOG | {"storage.payload_storage": "blob"})
    # On a busy disk the monitors may replace a slow primary, which ends only a direct connection.
    connection = cluster.open_connection("gateway")
    positions = write_transfers(connection, "old", mebibytes=1)
    first_digest = get_digest(cluster)
    first = create_backup(cluster, "--node", "dr1")
    positions |= write_transfers(connection, "new", mebibytes=12)
    wait_until(lambda: cluster.get_node_status("dr1")["log_start_lsn"] > get_lsn(positions["new-0"]),
               "dr1 has trimmed its log", timeout=60, interval=0.2)
    second_digest = get_digest(cluster)
    second = create_backup(cluster)
    assert second["restorable_ranges"] == [f"0-0 to {first['position']}", second["position"]]

    assert "another process is using" in run_restore(cluster, check=False).stderr
    cluster.kill_processes("main1")
    assert "is not empty" in run_restore(cluster, check=False).stderr
    destroy_cluster(cluster)
    epoch, lsn = parse_position(second["position"].encode())
    for position in (positions["new-200"].decode(), f"{epoch}-{lsn + 1}", f"{epoch + 1}-{lsn}"):
        assert_refused(cluster, f"cannot reach position {position}; they reach 0-0 to",
                       "--position", position)
    assert_refused(cluster, "--position", "--position", "newest")
    assert restore_data(cluster, "--position", first_digest[0]) == first_digest
    shutil.rmtree(first["path"])  # Each backup is complete by itself.
    assert restore_data(cluster)[1] == second_digest[1]
    start_restored_cluster(cluster)
    assert get_digest(cluster)[1] == second_digest[1]
    assert_payloads(cluster.open_connection("dr2"), positions)
    run_on_primary(cluster.connect_primary(), [("ACCOUNT.CREATE", "restored")])


def test_damaged_backup_is_refused(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=3)
    path = pathlib.Path(create_backup(cluster)["path"])
    destroy_cluster(cluster)
    first_segment = min(path.glob("log/*.log"))
    for damaged_path, message, options in [
            (first_segment, "is damaged", ()), (next(path.glob("store/*.sst")), "is damaged", ()),
            (first_segment, "is damaged", ("--position", positions["old-90"].decode())),
            (path / "manifest", "no complete backup", ())]:
        flip_bit(damaged_path, 100)
        assert_refused(cluster, message, *options)
        flip_bit(damaged_path, 100)
    restore_data(cluster)


def test_next_backup_repairs_or_reports_damaged_files(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS)
    write_transfers(cluster.connect_primary(), "old", mebibytes=3)
    expected_digest = get_digest(cluster)[1]
    first_path = pathlib.Path(create_backup(cluster)["path"])
    segment_path = min(first_path.glob("log/*.log"))
    flip_bit(segment_path, 100)
    unverified = create_backup(cluster, "--skip-verification")
    shared_path = pathlib.Path(unverified["path"], "log", segment_path.name)
    assert shared_path.samefile(segment_path)

    report = create_backup(cluster)
    assert report["repaired_files"] == [str(segment_path), str(shared_path)] and not report["damaged_files"]
    assert not create_backup(cluster)["repaired_files"]

    # The source never sends this file again, because its content differs in each checkpoint.
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    lost_path = next(first_path.glob("store/MANIFEST-*"))
    flip_bit(lost_path, 10)
    result = cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--json", check=False)
    assert result.returncode == 1 and json.loads(result.stdout)["damaged_files"] == [str(lost_path)]

    for path in set(cluster.directory.glob("backups/backup-*")) - {pathlib.Path(unverified["path"])}:
        shutil.rmtree(path)
    destroy_cluster(cluster)
    assert restore_data(cluster)[1] == expected_digest


def test_damaged_mirror_file_of_a_deleted_backup_is_copied_again(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS)
    write_transfers(cluster.connect_primary(), "old", mebibytes=3)
    first = create_backup(cluster)
    shutil.rmtree(first["path"])
    segment_path = min(cluster.directory.glob("backups/mirror/log/*.log"))
    expected_bytes = segment_path.read_bytes()
    flip_bit(segment_path, 100)
    second = create_backup(cluster, "--node", first["source"])
    assert second["transferred_bytes"] < second["byte_count"]
    assert pathlib.Path(second["path"], "log", segment_path.name).read_bytes() == expected_bytes


def test_interrupted_backup_resumes_and_skips_damage_of_its_source(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS | {"storage.payload_storage": "log"})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=24)
    expected_digest = get_digest(cluster)[1]
    damage_payload(cluster, "dr1", "old-700", positions["old-700"])
    directory = cluster.directory / "backups"
    with subprocess.Popen([BINARY, "backup", "--config", cluster.config_path, "--to", directory,
                           "--node", "dr1", "--rate", "2MiB"]) as process:
        try:
            wait_until(lambda: measure_files(directory, "mirror/log/*.log") > 2 * MIB, "files are copied")
        finally:
            process.kill()
    assert not list(directory.glob("backup-*"))

    report = create_backup(cluster, "--node", "dr1")
    assert report["transferred_bytes"] < report["byte_count"] - 2 * MIB
    assert "repaired the log" in cluster.read_log("dr1")
    destroy_cluster(cluster)
    assert restore_data(cluster, "--position", report["position"])[1] == expected_digest
    cluster.verify_log_files("main1")


def test_restored_node_does_not_join_the_old_cluster(cluster, load):
    create_backup(cluster)
    cluster.run_admin_command("switchover", "--to", "main2")
    restore_data(cluster)
    cluster.start_processes("main1")
    assert cluster.run_admin_command("store", "rebuild", check=False).returncode != 0
    load.assert_writes_flow(seconds=3)
    assert not cluster.get_node_status("main1")["voter"]
    assert get_error_code(cluster.open_connection("main1").run_command("SET", "key", 1)) == "READONLY"
    cluster.wipe_processes("main1")
    cluster.start_processes("main1")
    load.finish_and_verify()

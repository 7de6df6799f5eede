"""The archive alone restores a destroyed cluster, as docs/backup.md says."""

import base64
import datetime
import json
import os
import re
import subprocess

import pytest

from ..support.cluster import BINARY, run_sitelog
from ..support.http import fetch_metrics
from ..support.polling import wait_until
from ..support.resp import parse_map
from ..support.s3_server import run_s3_server
from ..support.storage import (MIB, SHORT_LOG, assert_payloads, flip_bit, get_lsn, make_payload,
                               measure_files, run_on_primary, write_transfers)
from .test_backup import create_backup, destroy_cluster, get_digest, start_restored_cluster

SITES = ("main", "dr")
SETTINGS = SHORT_LOG | {"storage.payload_storage": "log", "storage.local_log_bytes": "0B"}
ARCHIVE_TIMEOUT = 90


def make_archive_options(cluster, sites=SITES):
    return [f"--archive=file://{cluster.directory}/archive/{site}" for site in sites]


def wait_for_archives(cluster, is_expected, description):
    def has_expected_status():
        archives = cluster.run_json_command("archive", "status", check=False).get("archives", [])
        return len(archives) == len(SITES) and all(map(is_expected, archives))

    wait_until(has_expected_status, description, ARCHIVE_TIMEOUT, interval=0.2)


def wait_until_archived(cluster, position):
    wait_for_archives(cluster, lambda archive: archive["end_lsn"] >= get_lsn(position),
                      f"both archives hold {position}")


def wait_for_checkpoints(cluster):
    wait_for_archives(cluster, lambda archive: archive["checkpoint_time_ms"], "both have a checkpoint")


def list_objects(cluster, site, pattern):
    return sorted((cluster.directory / "archive" / site).glob(f"*/*/{pattern}"))


def list_checkpoint_lsns(cluster, site):
    return [0, *(int(path.name[:20]) for path in list_objects(cluster, site, "checkpoint/*/manifest/*"))]


def remove_checkpoints(cluster):
    for site in SITES:
        for path in list_objects(cluster, site, "checkpoint/*/manifest/*"):
            path.unlink()


def get_time(connection, transfer_id):
    """Returns the transfer's log time in a zone that is not UTC."""
    time_us = parse_map(connection.run_command("TRANSFER.GET", transfer_id))["time"]
    time = datetime.datetime.fromtimestamp(0, datetime.timezone(datetime.timedelta(hours=2)))
    return (time + datetime.timedelta(microseconds=time_us)).isoformat()


def run_restore(cluster, *options, check=True):
    cluster.wipe_processes("main1")
    return cluster.run_admin_command("restore", "--node", "main1", "--json", *options, check=check)


def restore_data(cluster, *options):
    return json.loads(run_restore(cluster, *options).stdout)


def get_refusal(cluster, *options):
    result = run_restore(cluster, *options, check=False)
    assert result.returncode != 0
    assert {path.name for path in cluster.directory.glob("main1/*")} <= {"lock"}
    return result.stderr


def list_transfer_ids(transactions):
    return [change["id"] for transaction in transactions for change in transaction["changes"]
            if change["type"] == "transfer"]


def list_transfers(*options):
    lines = run_sitelog("archive", "transfers", "--json", *options).stdout.splitlines()
    return [json.loads(line) for line in lines]


def list_backup_results(cluster):
    findings = cluster.run_json_command("doctor", check=False)["findings"]
    return [(finding["subject"], finding["result"]) for finding in findings
            if finding["subject"] in ("backup", "archive")]


def fetch_backup_time(cluster, name):
    try:
        return fetch_metrics(cluster, name).get("node_backup_timestamp_seconds")
    except OSError:
        return None


def test_listing_keeps_binary_ids_apart_and_reports_a_range_beyond_the_archive(make_cluster):
    cluster = make_cluster("--archive", "--sites", "main=2,dr=1")
    connection = cluster.open_connection("gateway")
    transfer_ids = [b"\xff\xfe", b"\xff\xfd"]
    connection.run_pipeline([("TRANSFER.RESOLVE", transfer_id) for transfer_id in transfer_ids])
    wait_until_archived(cluster, connection.run_command("POSITION"))
    archives = make_archive_options(cluster)
    assert [base64.b64decode(entry["id_base64"]) for entry in list_transfers(*archives)] == transfer_ids
    result = run_sitelog("archive", "transfers", *archives, "--until", "2999-01-01T00:00:00Z", check=False)
    assert result.returncode == 1 and "later writes may be missing" in result.stderr


def test_restore_to_a_time_keeps_old_payloads_in_the_archive(make_cluster):
    cluster = make_cluster("--archive", settings=SETTINGS | {"storage.archive_checkpoint_interval": "2s"})
    archives = make_archive_options(cluster)
    connection = cluster.open_connection("gateway")
    positions = write_transfers(connection, "old", mebibytes=40)
    wait_until_archived(cluster, positions["old-1279"])
    wait_until(lambda: list_checkpoint_lsns(cluster, "main")[-1] >= get_lsn(positions["old-1279"]),
               "a scheduled checkpoint has those transfers", ARCHIVE_TIMEOUT)
    cluster.run_admin_command("switchover", "--to", "dr1")
    positions |= write_transfers(connection, "kept", mebibytes=1)
    expected_position, expected_digest = get_digest(cluster)
    run_on_primary(connection, [("TRANSFER", "last", "source", "target", 7)])
    cut_time = get_time(connection, "last")
    lost_positions = write_transfers(connection, "lost", mebibytes=1)
    first_lost_time = get_time(connection, "lost-0")
    wait_until_archived(cluster, lost_positions["lost-31"])
    destroy_cluster(cluster)

    lost = list_transfers(archives[1], "--since", first_lost_time)
    assert {transfer["id"]: transfer["position"].encode() for transfer in lost} == lost_positions
    [last] = list_transfers(archives[1], "--since", cut_time, "--until", cut_time)
    assert last.items() >= {"id": "last", "debit": "source", "credit": "target", "amount": 7}.items()
    [old] = list_transfers(archives[0], "--id", "old-700", "--payloads")
    assert base64.b64decode(old["payload_base64"]) == make_payload("old-700")

    assert "the archive ends at" in get_refusal(cluster, *archives, "--time", "2999-01-01T00:00:00Z")
    assert "the archive starts at" in get_refusal(cluster, *archives, "--time", "1999-01-01T00:00:00Z")
    assert "RFC 3339" in get_refusal(cluster, *archives, "--time", "2027-01-10T14:05:00")
    report = restore_data(cluster, archives[0], "--position", expected_position)
    assert report["state_digest"] == expected_digest
    remove_checkpoints(cluster)  # The replay of the whole log gives the same state, and trims as it goes.
    report = restore_data(cluster, archives[1], "--position", expected_position)
    assert report["state_digest"] == expected_digest
    report = restore_data(cluster, archives[1], "--time", cut_time)
    assert list_transfer_ids(report["last_kept"]) == ["kept-30", "kept-31", "last"]
    assert list_transfer_ids(report["first_discarded"])[0] == "lost-0"
    assert measure_files(cluster.directory / "main1/log", "*.log") < 30 * MIB

    start_restored_cluster(cluster)
    connection = cluster.connect_primary()
    assert connection.run_command("TRANSFER.GET", "lost-0") is None
    positions = dict(list(positions.items())[::16]) | write_transfers(connection, "new", mebibytes=1)
    for name in ("main1", "dr2"):
        assert_payloads(cluster.open_connection(name), positions)
    wait_until_archived(cluster, positions["new-31"])
    new_report = cluster.run_json_command("archive", "verify")
    assert (new_report["problems"], new_report["start_lsn"]) == ([], 0)

    destroy_cluster(cluster)
    refusal = get_refusal(cluster, *archives)
    assert report["branch"] in refusal and new_report["branch"] in refusal
    for branch, last_id in (report["branch"], "lost-31"), (new_report["branch"], "new-31"):
        restored = restore_data(cluster, *archives, "--branch", branch)
        assert list_transfer_ids(restored["last_kept"])[-1] == last_id


def test_damage_is_repaired_bypassed_or_refused(make_cluster):
    cluster = make_cluster("--archive", settings=SETTINGS)
    archives = make_archive_options(cluster)
    wait_until(lambda: list_backup_results(cluster) == [("archive", "ok")] * 2,
               "doctor knows of both checkpoints", ARCHIVE_TIMEOUT)
    batches = []
    for prefix in "abc":
        batches.append(write_transfers(cluster.open_connection("gateway"), prefix, mebibytes=1))
        wait_until_archived(cluster, batches[-1][f"{prefix}-31"])
    # Otherwise the nodes can notice the lost object, and refill it or take a checkpoint, before the command.
    cluster.run_admin_command("archive", "stop")
    # The stop can interrupt the copy of a checkpoint between the locations, but no log object may be missing.
    assert "/log/" not in json.dumps(cluster.run_json_command("archive", "verify")["problems"])

    def find_object(site, position):
        return next(path for path in list_objects(cluster, site, "log/*/*/*")
                    if int(path.name) >= get_lsn(position))

    lost_path, altered_path = find_object("main", batches[0]["a-9"]), find_object("dr", batches[1]["b-9"])
    contents = [lost_path.read_bytes(), altered_path.read_bytes()]
    lost_path.unlink()
    flip_bit(altered_path, 1000)
    assert cluster.run_admin_command("archive", "verify", "--dry-run", check=False).returncode == 1
    problems = cluster.run_json_command("archive", "verify")["problems"]
    assert [problem["is_repaired"] for problem in problems] == [True, True]
    assert [lost_path.read_bytes(), altered_path.read_bytes()] == contents

    destroy_cluster(cluster)
    flip_bit(altered_path, 1000)
    for path in list_objects(cluster, "main", "checkpoint/*/chunk/*"):
        path.write_bytes(b"truncated")
    assert "is damaged" in get_refusal(cluster, archives[1])
    expected_digest = restore_data(cluster, *archives)["state_digest"]
    assert restore_data(cluster, archives[0])["state_digest"] == expected_digest

    find_object("main", batches[1]["b-9"]).unlink()
    [position] = re.findall(r"pass --position (\S+)", get_refusal(cluster, archives[0]))
    assert get_lsn(batches[0]["a-31"]) <= get_lsn(position.encode()) < get_lsn(batches[1]["b-9"])
    assert restore_data(cluster, archives[0], "--position", position)["position"] == position
    assert "can be incomplete" in run_sitelog("archive", "transfers", archives[0], check=False).stderr
    result = run_sitelog("archive", "verify", *archives, check=False)
    assert result.returncode == 1 and "no location has a valid copy" in result.stdout


def test_checkpoint_has_the_payloads_of_a_gap(make_cluster):
    cluster = make_cluster("--archive", settings=SETTINGS)
    connection = cluster.open_connection("gateway")
    positions = write_transfers(connection, "old", mebibytes=1)
    wait_until_archived(cluster, positions["old-31"])
    cluster.run_admin_command("archive", "stop")
    positions |= write_transfers(connection, "gap", mebibytes=2)
    assert set(connection.run_pipeline([("SET", "filler", bytes(MIB // 2))] * 24)) == {b"OK"}
    wait_until(lambda: ("backup", "warning") in list_backup_results(cluster), "doctor knows of the stop")
    create_backup(cluster)
    wait_until(lambda: ("backup", "ok") in list_backup_results(cluster), "doctor knows of the backup")
    cluster.kill_processes("dr2")
    cluster.start_processes("dr2")
    cluster.wait_for_status(
        lambda status: all(node["log_start_lsn"] > get_lsn(positions["gap-63"]) for node in status["nodes"]),
        "every node has trimmed the filler", ARCHIVE_TIMEOUT)
    wait_until(lambda: fetch_backup_time(cluster, "dr2"), "the restarted node knows of the backup")

    cluster.run_admin_command("archive", "start")
    positions |= write_transfers(connection, "new", mebibytes=1)
    wait_until_archived(cluster, positions["new-31"])
    [gap] = cluster.run_json_command("archive", "status", check=False)["gaps"]
    assert gap["begin_lsn"] < get_lsn(positions["gap-0"]) < get_lsn(positions["gap-63"]) <= gap["end_lsn"]
    wait_until(lambda: list_checkpoint_lsns(cluster, "dr")[-1] > gap["end_lsn"],
               "a checkpoint follows the gap", ARCHIVE_TIMEOUT)
    wait_until_archived(cluster, *run_on_primary(connection, [("ACCOUNT.CREATE", "after-the-checkpoint")]))
    assert cluster.run_json_command("archive", "verify")["problems"] == []
    destroy_cluster(cluster)
    archives = make_archive_options(cluster, ["dr"])
    old_branch = restore_data(cluster, *archives)["branch"]
    start_restored_cluster(cluster)
    assert_payloads(cluster.open_connection("dr1"), positions)
    destroy_cluster(cluster)
    remove_checkpoints(cluster)
    assert "no location has the log after" in get_refusal(cluster, *archives, "--branch", old_branch)


@pytest.fixture
def s3_server():
    with run_s3_server() as server:
        yield server


def test_s3_server_is_a_location(s3_server, make_cluster):
    subprocess.run([BINARY.parent / "tests/archive_test", "--gtest_filter=*/S3"], check=True,
                   env=os.environ | {"SITELOG_TEST_S3_ENDPOINT": s3_server.endpoint,
                                     "SITELOG_TEST_S3_CREDENTIALS_FILE": str(s3_server.credentials_path)})
    cluster = make_cluster(settings=SETTINGS)
    cluster.stop_cluster()
    with open(cluster.config_path, "a") as file:
        for site in SITES:
            file.write(f'\n[[archive]]\nsite = "{site}"\nurl = "{s3_server.make_url(site)}"\n'
                       f'credentials_file = "{s3_server.credentials_path}"\n')
    cluster.start_cluster(settings=SETTINGS)
    cluster.wait_until_healthy()
    positions = write_transfers(cluster.open_connection("gateway"), "old", mebibytes=20)
    wait_until_archived(cluster, positions["old-639"])
    wait_for_checkpoints(cluster)
    positions |= write_transfers(cluster.open_connection("gateway"), "new", mebibytes=1)
    wait_until_archived(cluster, positions["new-31"])

    branch = cluster.run_json_command("archive", "status", check=False)["branch"]
    assert s3_server.send_request("PUT", f"/main/{branch}/branch", b"altered")
    [problem] = cluster.run_json_command("archive", "verify")["problems"]
    assert (problem["object"], problem["is_repaired"]) == (f"{branch}/branch", True)

    destroy_cluster(cluster)
    archive = f"--archive={s3_server.make_url('main')}"
    wrong_keys_path = cluster.directory / "wrong-keys"
    wrong_keys_path.write_text(s3_server.credentials_path.read_text().replace("-secret", "-wrong"))
    assert "HTTP status 403" in get_refusal(cluster, archive, "--credentials-file", wrong_keys_path)
    restore_data(cluster, archive)
    start_restored_cluster(cluster)
    assert_payloads(cluster.open_connection("dr1"), dict(list(positions.items())[::16]))

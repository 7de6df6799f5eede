"""etcd loses or rewinds its data, and the operator's commands must not start another history unnoticed."""

import contextlib
import pathlib
import shutil

import pytest

from ..support.cluster import DR_NODES, MAIN_NODES, NODES
from ..support.http import fetch_metrics, fetch_path
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position, parse_position


def roll_back_directory(snapshot_directory, data_directory):
    """Keeps the inode of the file `identity`, as a block-level rollback does."""
    for path in data_directory.iterdir():
        if path.name != "identity":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(snapshot_directory, data_directory, dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("identity"))


def restart_with_empty_etcd(cluster, *node_names):
    cluster.kill_processes("nodes", "monitors")
    cluster.wipe_processes("etcd")
    cluster.start_processes("etcd", "monitors", *node_names)


def write_rebuilt_record(cluster, *arguments):
    """Returns the CompletedProcess of `store rebuild`."""
    wait_until(lambda: cluster.run_admin_command("store", "rebuild", "--dry-run", *arguments,
                                                 check=False).returncode == 0, "the nodes answer")
    return cluster.run_admin_command("store", "rebuild", *arguments)


def rebuild_record(cluster, *arguments):
    """Returns the CompletedProcess of `store rebuild`, once a primary is in service."""
    result = write_rebuilt_record(cluster, *arguments)
    cluster.wait_for_status(lambda status: status["primary"], "a primary is in service")
    return result


def confirm_transfers(cluster, prefix, count):
    """Returns the last position."""
    cluster.wait_until_writable()
    connection = cluster.connect_primary()
    connection.run_pipeline([("ACCOUNT.CREATE", name, "BALANCE", 1000) for name in ("payer", "payee")])
    positions = [connection.run_command("TRANSFER", f"{prefix}{index}", "payer", "payee", 1, prefix * 200)
                 for index in range(count)]
    assert all(map(is_position, positions)), positions
    return positions[-1]


def test_init_needs_every_node_to_answer(cluster):
    assert cluster.connect_primary().run_command("SET", "key", "confirmed") == b"OK"
    cluster.kill_processes("nodes", "monitors")
    empty_nodes = ("main2", "main3", "dr1")
    cluster.wipe_processes("etcd", *empty_nodes)
    cluster.start_processes("etcd", "monitors", *empty_nodes)

    status = cluster.wait_for_status(lambda status: "etcd has no cluster record" in status["reason"]
                                     or "sitelog init" in status["next_command"], "a monitor has read etcd")
    assert status["next_command"].startswith("start those nodes")
    assert "main1, main4, dr2 did not answer" in cluster.run_admin_command("init", check=False).stderr

    cluster.start_processes("nodes")
    cluster.wait_for_status(lambda status: "store rebuild" in status["next_command"], "status advises it")
    cluster.run_admin_command("store", "rebuild")
    cluster.wait_until_writable()
    assert cluster.connect_primary().run_command("GET", "key") == b"confirmed"


def test_status_advises_init_once_every_node_is_empty(cluster):
    cluster.kill_processes("monitors")
    cluster.wipe_processes("etcd", *NODES)
    cluster.start_processes("etcd", "monitors", *NODES)
    cluster.wait_for_status(lambda status: "sitelog init" in status["next_command"], "status advises it")
    cluster.run_admin_command("init")
    cluster.wait_until_writable()


def test_second_rebuild_from_one_record_starts_another_history(make_cluster, tmp_path):
    cluster = make_cluster("--rule", "ANY 1 OF standbys")
    confirm_transfers(cluster, "common", 5)
    cluster.verify_replicas()
    kept_nodes = ("main1", "main2", "main3")
    discarded_nodes = ("main4", *DR_NODES)
    cluster.kill_processes("monitors")
    cluster.kill_processes("nodes")

    # Both recoveries need main1, the old primary, for their quorum.
    shutil.copytree(cluster.directory / "main1", tmp_path / "main1")
    restart_with_empty_etcd(cluster, "main1", *discarded_nodes)
    rebuild_record(cluster, "--destroyed", "main2,main3")
    discarded_position = confirm_transfers(cluster, "discarded", 10)
    for name in ("restored", "backups"):
        cluster.run_admin_command("backup", "--to", tmp_path / name)

    cluster.kill_processes("nodes", "monitors")
    cluster.cut_power("main1")  # Its boot page would reveal the rollback.
    roll_back_directory(tmp_path / "main1", cluster.directory / "main1")
    restart_with_empty_etcd(cluster, *kept_nodes)
    rebuild_record(cluster, "--destroyed", ",".join(discarded_nodes), "--accept-data-loss")

    confirm_transfers(cluster, "short", 1)  # The discarded log is still the longer one.
    kept_position = cluster.run_json_command("backup", "--to", tmp_path / "restored")["position"]
    cluster.wipe_processes("dr2")
    restore_report = cluster.run_json_command("restore", "--from", tmp_path / "restored", "--node", "dr2")
    assert restore_report["position"] == kept_position

    confirm_transfers(cluster, "kept", 40)
    connection = cluster.connect_primary()
    assert get_error_code(connection.run_command("AFTER", discarded_position, "GET", "key")) == "BADPOSITION"
    assert get_error_code(connection.run_command("LOG.READ", discarded_position)) == "BADPOSITION"

    backup_path = cluster.run_json_command("backup", "--to", tmp_path / "backups")["path"]
    log_bytes = b"".join(path.read_bytes() for path in pathlib.Path(backup_path).glob("log/*.log"))
    assert log_bytes.count(b"kept" * 200) == 40 and b"discarded" not in log_bytes

    cluster.start_processes("dr1")
    wait_until(lambda: cluster.get_node_status("dr1")["log_conflict"], "dr1 reports a log conflict")
    confirm_transfers(cluster, "later", 1)
    assert not cluster.run_json_command("audit", "discarded0", check=False)["found"]


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_rollback_together_with_the_loss_of_etcd_loses_nothing_unnoticed(cluster, tmp_path, has_rebooted):
    cluster.kill_processes("dr2")
    confirm_transfers(cluster, "kept", 1)
    cluster.pause_processes("dr1")
    shutil.copytree(cluster.directory / "dr1", tmp_path / "dr1")
    cluster.resume_processes("dr1")
    confirm_transfers(cluster, "lost", 1)
    cluster.kill_processes("monitors")
    cluster.kill_processes("nodes")
    if has_rebooted:
        cluster.cut_power("dr1")
    roll_back_directory(tmp_path / "dr1", cluster.directory / "dr1")
    restart_with_empty_etcd(cluster, *DR_NODES)

    # Every copy of the last transfer is now destroyed or rolled back.
    arguments = ("--destroyed", ",".join(MAIN_NODES))
    statement = "POSSIBLE LOSS: the data of main1, main2, main3, main4"
    wait_until(lambda: statement in cluster.run_admin_command("store", "rebuild", "--dry-run", *arguments,
                                                              check=False).stdout, "the dry run states it")
    report = cluster.run_json_command("store", "rebuild", "--dry-run", *arguments)
    if not has_rebooted:  # The boot page reveals the rollback, so the recovery does not count dr1.
        assert (report["missing_nodes"], report["unproven_nodes"]) == ([*MAIN_NODES, "dr1"], [])
        assert statement in write_rebuilt_record(cluster, *arguments).stderr
        cluster.run_admin_command("attest")
        status = cluster.wait_for_status(lambda status: "promote" in status["next_command"], "it waits")
        assert status["primary"] is None
        return

    assert (report["missing_nodes"], report["unproven_nodes"]) == (list(MAIN_NODES), ["dr1"])
    refusal = cluster.run_admin_command("store", "rebuild", *arguments, check=False)
    assert refusal.returncode == 1
    assert "disk of dr1" in refusal.stderr and "--accept-data-loss" in refusal.stderr
    cluster.wait_for_status(lambda status: "store rebuild" in status["next_command"], "etcd is still empty")
    assert statement in rebuild_record(cluster, *arguments, "--accept-data-loss").stderr
    first_epoch, rebuilt_epoch = cluster.run_json_command("history")["epochs"][:2]
    assert not first_epoch["rebuilt"]
    assert rebuilt_epoch["rebuilt"] and rebuilt_epoch["missing_nodes"] == ["dr1", *MAIN_NODES]
    assert "POSSIBLE LOSS" in cluster.run_admin_command("history").stdout
    assert cluster.run_json_command("audit", "kept0")["found"]


def test_rebuild_after_a_power_loss_needs_an_attestation(cluster):
    confirm_transfers(cluster, "kept", 1)
    cluster.kill_processes("monitors")
    cluster.cut_power("nodes")
    restart_with_empty_etcd(cluster, "nodes")
    wait_until(lambda: "sitelog attest" in cluster.run_admin_command("store", "rebuild", check=False).stderr,
               "the refusal advises attest")
    cluster.run_admin_command("attest")
    assert "POSSIBLE LOSS" not in rebuild_record(cluster).stderr
    assert "POSSIBLE LOSS" not in cluster.run_admin_command("history").stdout
    assert cluster.run_json_command("audit", "kept0")["found"]


def test_reports_follow_the_primary_after_etcd_went_backwards(cluster, tmp_path):
    etcd_members = cluster.list_running("etcd")
    cluster.kill_processes("etcd")
    for name in etcd_members:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    cluster.start_processes("etcd")
    wait_until(lambda: cluster.run_admin_command("switchover", "--to", "main2", check=False).returncode == 0,
               "main2 is the primary")
    epoch = cluster.wait_until_healthy()["epoch"]

    cluster.kill_processes("monitors", "etcd")
    for name in etcd_members:
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(tmp_path / name, cluster.directory / name)
    cluster.pause_processes("nodes")  # A monitor adopts the old record only if it hears no node first.
    cluster.start_processes("etcd", "monitor3")
    wait_until(lambda: fetch_metrics(cluster, "monitor3")["cluster_epoch"] == 1, "monitor3 has read etcd")
    cluster.resume_processes("nodes")

    expected_response = (200, cluster.get_address("main2") + "\n")
    wait_until(lambda: fetch_path(cluster, "monitor3", "/primary") == expected_response, "it names main2")
    wait_until(lambda: fetch_metrics(cluster, "monitor3")["cluster_epoch"] == epoch, "it exports that epoch")
    status = cluster.wait_for_status(lambda status: status["writable"] and "store rebuild" in
                                     status["next_command"], "status advises a rebuild")
    assert status["epoch"] == epoch and "went backwards" in status["failover_blocker"]
    assert cluster.run_json_command("history")["epochs"][-1]["epoch"] == epoch
    position = cluster.open_connection("main2").run_command("ACCOUNT.CREATE", "after-rollback")
    backup_position = cluster.run_json_command("backup", "--to", tmp_path / "backups")["position"]
    assert parse_position(backup_position.encode()) >= parse_position(position)


def test_monitor_exports_a_conflict_of_histories(cluster):
    def has_conflict_flag(expected_value):
        with contextlib.suppress(ConnectionRefusedError):  # The HTTP port opens last.
            _, text = fetch_path(cluster, "monitor1", "/metrics")
            return f"sitelog_cluster_histories_conflict {expected_value}" in text.splitlines()

    def move_primary(command, name, *options):
        arguments = (command, "--to", name, *options)
        wait_until(lambda: cluster.run_admin_command(*arguments, check=False).returncode == 0
                   or cluster.get_status()["primary"] == name, f"{name} is the primary", interval=0.5)

    first_nodes, second_nodes = ("main1", "main2", "dr1"), ("main3", "main4", "dr2")
    cluster.kill_processes(*second_nodes)
    move_primary("switchover", "main2")
    restart_with_empty_etcd(cluster, *second_nodes)
    write_rebuilt_record(cluster, "--destroyed", ",".join(first_nodes))
    # second_nodes are no recovery quorum.
    move_primary("promote", "main3", "--accept-data-loss", "--destroyed", *first_nodes)
    wait_until(lambda: has_conflict_flag(0), "monitor1 exports no conflict")

    restart_with_empty_etcd(cluster, "nodes")
    wait_until(lambda: has_conflict_flag(1), "monitor1 exports the conflict")
    wait_until(lambda: "unusable" in cluster.run_admin_command("status", check=False).stdout,
               "status reports etcd as unusable")

"""The procedure of docs/upgrades.md, between this build and the one of tests/next_release."""

import contextlib
import re

from ..backup.test_archive_restore import make_archive_options, wait_until_archived
from ..gateway.support import get_spare_address
from ..support.cluster import NODES
from ..support.polling import wait_until
from ..support.rebuild import BLOB_PAYLOADS, write_beyond_retention
from ..support.resp import Connection, ErrorReply
from ..support.storage import assert_payloads
from .support import (NEW_BINARY, OLD_BINARY, GatewayLoad, get_release, get_releases, get_upgrade_status,
                      replace_process, start_release)

MONITORS = ("monitor1", "monitor2", "monitor3")
MEMO_RECORD_PREFIX = b"\x7fmemo:"
GREETING_LINE = "received a Greeting"
NO_SUCCESSOR_LINE = "no standby has taken over"
OLD_LEVEL = 2  # kMaxFeatureLevel.
NEW_LEVEL = OLD_LEVEL + 1
LEVEL_REFUSAL = f"the cluster was finalized at feature level {NEW_LEVEL}"


def assert_refused(cluster, binary, message, *arguments):
    """The command must never succeed. On a busy machine, it may first fail for another reason."""
    def has_expected_error():
        with cluster.use_binary(binary):
            result = cluster.run_admin_command(*arguments, check=False)
        print(result.stderr)
        assert result.returncode == 1, result.stdout
        return message in result.stderr

    wait_until(has_expected_error, f"{arguments} fails with {message!r}", interval=0.2)


def assert_memo_refused(cluster, client):
    def is_refused_by_new_primary():
        switch_over(cluster, "main2")
        reply = client.run_command("MEMO.SET", "early")
        assert isinstance(reply, ErrorReply), reply
        return reply.message.startswith(f"ERR this MEMO.SET command needs feature level {NEW_LEVEL}")

    wait_until(is_refused_by_new_primary, "the level refuses the command")


def set_memo(client, text):
    wait_until(lambda: client.run_command("MEMO.SET", text) == b"OK", "the new command is confirmed")


def list_processes_with_release(status, release):
    return {process["name"] for kind in ("nodes", "monitors", "gateways") for process in status[kind]
            if process["release"] == release}


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def switch_over(cluster, name):
    wait_until(lambda: cluster.run_admin_command("switchover", "--to", name, check=False).returncode == 0,
               f"{name} is the primary", interval=0.2)


def crash_as_primary(cluster, binary, name):
    """Restarts the node with `binary` after the failover."""
    switch_over(cluster, name)
    cluster.kill_processes(name)
    cluster.wait_for_status(lambda status: status["primary"] not in (None, name), f"{name} is replaced")
    start_release(cluster, binary, name)


def rebuild_node(cluster, binary, name):
    """Returns the source of the checkpoint. Requires a log that has been trimmed."""
    cluster.wipe_processes(name)
    copy_count = cluster.read_log(name).count("bytes of the checkpoint")
    start_release(cluster, binary, name)
    wait_until(lambda: cluster.read_log(name).count("bytes of the checkpoint") > copy_count,
               f"{name} has copied a checkpoint")
    cluster.wait_until_healthy()
    return re.findall(r"rebuilding from (\w+)", cluster.read_log(name))[-1]


def create_backup(cluster, binary, source):
    with cluster.use_binary(binary):
        return cluster.run_json_command("backup", "--to", cluster.directory / "backups", "--node", source)


def follow_next_steps(cluster):
    """Replaces the processes that `upgrade status` names, except a gateway. Returns their names."""
    names = []
    while True:
        def get_next_action():
            status = get_upgrade_status(cluster)
            return (status["next_process"] or status["state"] != "upgrading") and status

        name = wait_until(get_next_action, "the upgrade can continue")["next_process"]
        if name not in (*MONITORS, *NODES):
            return names
        names.append(name)
        replace_process(cluster, NEW_BINARY, name)


def finalize_upgrade(cluster):
    cluster.binary = NEW_BINARY
    wait_until(lambda: cluster.run_admin_command("upgrade", "finalize", check=False).returncode == 0,
               "the upgrade is finalized", interval=0.2)
    assert get_upgrade_status(cluster)["feature_level"] == NEW_LEVEL


def test_rolling_upgrade_and_rollback_show_clients_no_error(make_cluster, start_program):
    cluster = make_cluster(settings=BLOB_PAYLOADS)
    old_release, new_release = get_release(OLD_BINARY), get_release(NEW_BINARY)
    positions = write_beyond_retention(cluster, absent_name=None, mebibytes=2)
    old_gateway, new_gateway = cluster.get_address("gateway"), get_spare_address(cluster, 0)
    assert get_upgrade_status(cluster, OLD_BINARY)["state"] == "complete"
    start_program(cluster, NEW_BINARY, "gateway", "--config", cluster.config_path, "--listen", new_gateway)
    wait_until(lambda: get_releases(cluster).get(new_gateway) == new_release, "the new gateway has links")

    with contextlib.ExitStack() as stack:
        load = GatewayLoad(cluster, [old_gateway, new_gateway])
        stack.callback(load.cancel)
        new_client = stack.enter_context(Connection(new_gateway))

        # Both sites and the monitors run both releases.
        new_names = ["monitor1", "monitor2", "main2", "main3", "dr1"]
        for name in new_names:
            replace_process(cluster, NEW_BINARY, name)
        cluster.wait_for_status(
            lambda status: list_processes_with_release(status, new_release) == {*new_names, new_gateway},
            "the old command shows the new processes")
        assert f"{old_release} and {new_release}, at feature level {OLD_LEVEL}" in cluster.run_admin_command(
            "status", check=False).stdout
        assert_refused(cluster, NEW_BINARY, f"main4 runs release {old_release}", "upgrade", "finalize")
        assert_refused(cluster, OLD_BINARY, "run that release's command", "upgrade", "finalize")

        # Each release is the primary, fails over, rebuilds from the other, and backs the other up.
        crash_as_primary(cluster, OLD_BINARY, "main1")
        assert_memo_refused(cluster, new_client)
        create_backup(cluster, OLD_BINARY, source="main3")
        wait_until(lambda: rebuild_node(cluster, OLD_BINARY, "dr2") in new_names, "a new node is the source")
        crash_as_primary(cluster, NEW_BINARY, "main2")
        wait_until(lambda: rebuild_node(cluster, NEW_BINARY, "dr1") not in new_names,
                   "an old node is the source")
        create_backup(cluster, NEW_BINARY, source="main4")
        load.wait_for_confirmations()

        # Every process runs the new release, and can still return.
        assert sorted(follow_next_steps(cluster)) == ["dr2", "main1", "main4", "monitor3"]
        load.wait_for_confirmations()
        for name in (*MONITORS, *NODES):
            replace_process(cluster, OLD_BINARY, name)
        load.wait_for_confirmations()
        cluster.verify_replicas()
        assert not any(GREETING_LINE in cluster.read_log(name) for name in NODES)

        assert sorted(follow_next_steps(cluster)[:len(MONITORS)]) == list(MONITORS)
        finalize_upgrade(cluster)
        set_memo(new_client, "late")
        memo_position = new_client.run_command("POSITION")
        wait_until(lambda: all(GREETING_LINE in cluster.read_log(name) for name in NODES),
                   "every node has received the new message")
        wait_until(lambda: get_upgrade_status(cluster)["next_process"] == old_gateway,
                   "only the old gateway remains")
        load.finish_and_verify()

    for name in NODES:
        connection = cluster.open_connection(name)
        assert_payloads(connection, positions)
        assert connection.run_command("AFTER", memo_position, "GET", "next/memo") == b"late"
    replace_process(cluster, NEW_BINARY, "gateway")
    assert get_upgrade_status(cluster)["state"] == "complete"


def test_old_release_refuses_a_finalized_cluster(make_cluster):
    cluster = make_cluster("--sites", "main=2,dr=1", "--spare", "main3=main", "--rule", "ANY 1 OF standbys",
                           "--no-gateway", "--archive")
    old_position = create_backup(cluster, OLD_BINARY, source="main2")["position"]
    assert cluster.run_json_command("upgrade", "finalize")["feature_level"] == OLD_LEVEL
    assert len(follow_next_steps(cluster)) == 6
    cluster.wait_for_status(lambda status: "upgrade finalize" in (status["next_upgrade_step"] or ""),
                            "the next step is the finalization")
    for name in ("monitor3", "dr1"):
        cluster.kill_processes(name)
        wait_until(lambda: get_releases(cluster)[name] is None, f"{name} is unreachable")
        assert_refused(cluster, NEW_BINARY, f"{name} is not running", "upgrade", "finalize", "--dry-run")
        start_release(cluster, NEW_BINARY, name)
    finalize_upgrade(cluster)
    cluster.wait_until_writable()
    connection = cluster.connect_primary()
    set_memo(connection, "text")
    wait_until_archived(cluster, connection.run_command("POSITION"))
    cluster.verify_replicas()
    create_backup(cluster, NEW_BINARY, source="main2")

    assert_refused(cluster, OLD_BINARY, LEVEL_REFUSAL, "status")
    assert_refused(cluster, OLD_BINARY, LEVEL_REFUSAL, "backup", "--to", cluster.directory / "backups")
    with cluster.use_binary(OLD_BINARY):
        cluster.start_processes("main3")
    assert_refused(cluster, NEW_BINARY, LEVEL_REFUSAL, "member", "add", "main3")

    cluster.run_cluster_command("terminate", "monitor3", "dr1")
    assert_refused(cluster, OLD_BINARY, LEVEL_REFUSAL, "monitor", "--name", "monitor3")
    files = read_files(cluster.directory / "dr1")
    assert any(MEMO_RECORD_PREFIX + b"text" in content for content in files.values())
    assert_refused(cluster, OLD_BINARY, LEVEL_REFUSAL, "node", "--name", "dr1")
    assert read_files(cluster.directory / "dr1") == files
    cluster.wipe_processes("dr1")  # An empty node learns the level from a monitor.
    assert_refused(cluster, OLD_BINARY, LEVEL_REFUSAL, "node", "--name", "dr1")

    cluster.wipe_processes("all")
    backup_options = ["--from", cluster.directory / "backups"]
    for options in (make_archive_options(cluster), backup_options):
        assert_refused(cluster, OLD_BINARY, LEVEL_REFUSAL, "restore", *options, "--node", "main2")
        cluster.run_admin_command("restore", *options, "--node", "main2")
        assert_refused(cluster, OLD_BINARY, LEVEL_REFUSAL, "node", "--name", "main2")
        cluster.wipe_processes("main2")

    # The backup from before the finalization gives a cluster that the old release can run.
    for path in sorted((cluster.directory / "backups").glob("backup-*"))[1:]:
        path.rename(cluster.directory / path.name)
    assert cluster.run_json_command("restore", *backup_options, "--node", "main1")["position"] == old_position
    with cluster.use_binary(OLD_BINARY):
        cluster.start_processes("main1")


def test_primary_hands_over_before_it_stops(make_cluster, start_load):
    cluster = make_cluster("--sites", "main=2,dr=1", "--rule", "ANY 1 OF standbys", "--no-gateway")
    load = start_load(cluster)
    first_primary = cluster.wait_until_healthy()["primary"]
    cluster.run_cluster_command("terminate", first_primary)
    load.wait_for_confirmations()
    assert f"primary {first_primary} was stopping" in cluster.run_admin_command("history").stdout
    assert NO_SUCCESSOR_LINE not in cluster.read_log(first_primary)

    # The last standby could not confirm a write by itself, so the primary keeps its role until it exits.
    second_primary = cluster.wait_until_writable()["primary"]
    cluster.run_cluster_command("terminate", second_primary)
    assert NO_SUCCESSOR_LINE in cluster.read_log(second_primary)
    cluster.start_processes("nodes")
    load.finish_and_verify()

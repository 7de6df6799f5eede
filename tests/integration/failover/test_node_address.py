"""A process counts as a member only at the peer_address that the cluster record gives it."""

import shutil

from ..support.cluster import BINARY
from ..support.damage import damage_manifest
from ..support.polling import wait_until
from ..support.resp import Connection, get_error_code
from .test_identity import TWO_NODES, write_changed_config

FIRST_UNUSED_PORT_OFFSET = 390


def start_moved_node(cluster, start_program, name, replacements):
    """Starts `name` on unused ports, and returns its program and its configuration file."""
    for offset, kind in enumerate(("client", "peer", "http")):
        replacements[f'{kind}_address = "{cluster.get_address(name, kind)}"'] = (
            f'{kind}_address = "127.0.0.1:{cluster.base_port + FIRST_UNUSED_PORT_OFFSET + offset}"')
    config_path = write_changed_config(cluster, replacements)
    return start_program(cluster, BINARY, "node", "--config", config_path, "--name", name), config_path


def wait_for_address_refusal(program, name):
    wait_until(lambda: f"{name} has peer_address" in program.read_errors(), f"the moved {name} is refused")


def test_copied_directory_at_another_address_acknowledges_nothing(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES)
    connection = cluster.connect_primary()
    assert connection.run_command("SET", "x", "confirmed") == b"OK"
    cluster.kill_processes("dr1")
    directory, copy_directory = cluster.directory / "dr1", cluster.directory / "copy"
    shutil.copytree(directory, copy_directory)
    copy, _ = start_moved_node(cluster, start_program, "dr1", {f'"{directory}"': f'"{copy_directory}"'})
    wait_for_address_refusal(copy, "dr1")
    assert get_error_code(connection.run_command("SET", "x", "one site")) in ("NOQUORUM", "UNKNOWN")

    cluster.start_processes("dr1")
    cluster.verify_replicas()
    assert "connected to" not in copy.read_errors()


def test_node_that_moved_with_its_disk_rejoins_after_the_address_is_updated(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES)
    assert cluster.connect_primary().run_command("SET", "x", "confirmed") == b"OK"
    cluster.kill_processes("dr1")
    node, cluster.config_path = start_moved_node(cluster, start_program, "dr1", {})
    wait_for_address_refusal(node, "dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes are stopped")

    cluster.run_admin_command("member", "set", "dr1", "--update-addresses")
    cluster.verify_replicas()
    assert cluster.connect_primary().run_command("SET", "y", "confirmed") == b"OK"


def test_moved_node_that_a_recovery_needs_can_have_its_address_updated(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES)
    assert cluster.connect_primary().run_command("SET", "x", "confirmed") == b"OK"
    cluster.kill_processes("main1", "dr1")
    node, cluster.config_path = start_moved_node(cluster, start_program, "dr1", {})
    wait_for_address_refusal(node, "dr1")
    wait_until(lambda: cluster.run_admin_command("member", "set", "dr1", "--update-addresses",
                                                 check=False).returncode == 0, "the address is updated")
    cluster.wait_for_status(lambda status: status["primary"] == "dr1", "dr1 is the primary")
    cluster.start_processes("main1")
    cluster.verify_replicas()
    with Connection(f"127.0.0.1:{cluster.base_port + FIRST_UNUSED_PORT_OFFSET}") as connection:
        assert connection.run_command("GET", "x") == b"confirmed"


def test_node_without_its_store_reaches_the_only_member_although_it_has_moved(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES)
    assert cluster.connect_primary().run_command("SET", "x", "confirmed") == b"OK"
    cluster.kill_processes("dr1")
    cluster.kill_processes("main1")
    _, cluster.config_path = start_moved_node(cluster, start_program, "main1", {})
    wait_until(lambda: cluster.run_admin_command("member", "set", "main1", "--update-addresses",
                                                 check=False).returncode == 0, "the address is updated")
    damage_manifest(cluster, "dr1")
    node = start_program(cluster, BINARY, "node", "--config", cluster.config_path, "--name", "dr1")
    wait_until(lambda: "replaced the store" in node.read_errors(), "dr1 has replaced its store")
    cluster.wait_until_writable()


def test_peers_accept_an_address_that_was_updated_without_a_recovery(make_cluster, start_program):
    cluster = make_cluster("--sites", "main=3,dr=1", "--rule", "ANY 1 OF remote")
    cluster.kill_processes("monitors")
    cluster.kill_processes("main1", "main2", "dr1")
    cluster.start_processes("monitors")
    node, cluster.config_path = start_moved_node(cluster, start_program, "main2", {})
    wait_for_address_refusal(node, "main2")
    wait_until(lambda: cluster.run_admin_command("member", "set", "main2", "--update-addresses",
                                                 check=False).returncode == 0, "the address is updated")
    wait_until(lambda: "connected to main3" in node.read_errors(), "main3 accepts the moved node")
    assert cluster.get_status()["epoch"] == 1

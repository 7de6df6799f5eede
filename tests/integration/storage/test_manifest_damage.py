"""Damage to a store's MANIFEST is found without a restart, and a start deletes no file because of it."""

import pytest

from ..support.damage import (assert_node_payloads, damage_manifest, find_manifest, get_log_health,
                              has_replaced_store)
from ..support.polling import wait_until
from ..support.rebuild import BLOB_PAYLOADS, LAYOUT, write_beyond_retention
from ..support.storage import write_transfers

RECORD_HEADER_BYTES = 7


def prepare_flushed_store(make_cluster, **options):
    cluster = make_cluster(*LAYOUT, **options)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--node", "dr1")
    return cluster


def test_scrubber_verifies_the_manifest_of_an_idle_store(make_cluster):
    cluster = prepare_flushed_store(make_cluster, settings={"storage.scrub_interval": "1s"})
    damage_manifest(cluster, "dr1")
    wait_until(lambda: has_replaced_store(cluster, "dr1"), "dr1 has replaced its store")
    cluster.verify_replicas()


@pytest.mark.parametrize("file_name", ["MANIFEST", "IDENTITY"])
def test_node_with_an_unreadable_manifest_replaces_its_store(make_cluster, file_name):
    cluster = prepare_flushed_store(make_cluster, has_disk_faults=True)
    cluster.kill_processes("dr1")
    path_name = find_manifest(cluster, "dr1").name if file_name == "MANIFEST" else file_name
    cluster.disks.set_fault("fail_read", "dr1", path_prefix=f"store/{path_name}")
    cluster.start_processes("dr1")
    wait_until(lambda: has_replaced_store(cluster, "dr1"), "dr1 has replaced its store")
    cluster.disks.clear_fault("dr1")  # The new store's file can have the same name.
    cluster.kill_processes("dr1")
    cluster.start_processes("dr1")
    cluster.verify_replicas()


def test_start_keeps_the_files_that_a_shortened_manifest_lacks(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=BLOB_PAYLOADS, has_disk_faults=True)
    manifest_path = find_manifest(cluster, "dr1")
    positions = write_beyond_retention(cluster, absent_name=None, mebibytes=1)
    cluster.kill_processes("dr1")
    names = {path.name for path in manifest_path.parent.iterdir() if path.suffix in (".sst", ".blob")}
    content = manifest_path.read_bytes()
    offset = 0
    while offset <= content.index(b"payload"):  # The record that creates the last column family.
        offset += RECORD_HEADER_BYTES + int.from_bytes(content[offset + 4:offset + 6], "little")
    manifest_path.write_bytes(content[:offset])
    cluster.disks.set_fault("stall", "dr1", path_prefix="rebuild/store/0")
    cluster.start_processes("dr1")
    wait_until(lambda: get_log_health(cluster, "dr1").get("store_corruption"), "dr1 has joined")
    assert names and names <= {path.name for path in manifest_path.parent.iterdir()}
    cluster.disks.clear_fault("dr1")
    wait_until(lambda: has_replaced_store(cluster, "dr1"), "dr1 has replaced its store")
    assert "but the log has no data at LSN 0" in cluster.read_log("dr1")
    cluster.verify_replicas()
    assert_node_payloads(cluster, "dr1", positions)

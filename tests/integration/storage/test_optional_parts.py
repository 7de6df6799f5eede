"""A fault of a checkpoint, the id filter or an archive ends no process."""

import pytest

from ..support.damage import TWO_NODES, confirm_write, has_replaced_store
from ..support.polling import wait_until
from ..support.storage import assert_payloads, write_transfers


@pytest.mark.parametrize("path_prefix", ["checkpoints", "store/filter-"])
def test_failed_sync_of_an_expendable_file_ends_no_node(make_cluster, path_prefix):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    names = cluster.list_running("node")
    backup_command = ("backup", "--to", cluster.directory / "backups")
    cluster.disks.set_fault("fail_sync", *names, path_prefix=path_prefix)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    result = cluster.run_admin_command(*backup_command, check=False)
    assert result.returncode == (1 if path_prefix == "checkpoints" else 0), result.stderr
    assert cluster.list_running("node") == names

    cluster.disks.clear_all_faults()
    cluster.run_admin_command(*backup_command)
    cluster.kill_processes("nodes")
    cluster.start_processes("nodes")
    cluster.wait_until_healthy()
    assert_payloads(cluster.connect_primary(), positions)


def test_nodes_start_with_an_empty_credentials_file(make_cluster, tmp_path):
    cluster = make_cluster(*TWO_NODES)
    cluster.kill_processes("nodes")
    (tmp_path / "credentials").touch()
    with open(cluster.config_path, "a") as file:
        file.write(f'\n[[archive]]\nsite = "main"\nurl = "s3://main?endpoint=http://127.0.0.1:1"\n'
                   f'credentials_file = "{tmp_path}/credentials"\n')
    cluster.start_processes("nodes")
    confirm_write(cluster, "key")
    wait_until(
        lambda: "credentials_file" in cluster.run_admin_command("archive", "status", check=False).stdout,
        "archive status names the file")


def test_node_replaces_its_store_while_its_certificate_file_is_invalid(make_cluster):
    cluster = make_cluster("--tls")
    cluster.kill_processes("main2")
    (cluster.directory / "main2/store-corrupt").touch()
    sources = cluster.list_running("node")
    cluster.pause_processes(*sources)
    cluster.start_processes("main2")
    wait_until(lambda: cluster.get_node_status("main2").get("log_health"), "main2 runs without its store")
    (cluster.directory / "tls/main2.crt").write_text("")
    cluster.resume_processes(*sources)
    wait_until(lambda: has_replaced_store(cluster, "main2"), "main2 has replaced its store")
    cluster.wait_until_healthy()

"""The rolling upgrade from the real previous release, and the way back, with an archive and backups."""

import contextlib
import os

import pytest

from ..backup.test_archive_restore import (SETTINGS, list_checkpoint_lsns, make_archive_options,
                                           wait_until_archived)
from ..backup.test_backup import destroy_cluster, start_restored_cluster
from ..gateway.support import get_spare_address
from ..support.cluster import BINARY, NODES
from ..support.directories import MONITORS
from ..support.polling import wait_until
from ..support.rebuild import wait_for_trimmed_log
from ..support.resp import Connection, parse_map
from ..support.storage import TRIM_TIMEOUT, assert_payloads, get_lsn, write_transfers
from .support import GatewayLoad, get_release, get_releases, replace_process
from .test_rolling_upgrade import create_backup, switch_over

RELEASED_BINARY = os.environ.get("SITELOG_RELEASED_BINARY")
pytestmark = pytest.mark.skipif(
    not RELEASED_BINARY, reason="set SITELOG_RELEASED_BINARY to the output of scripts/build-previous-release")


@pytest.fixture
def released_cluster(stopped_cluster):
    stopped_cluster.binary = RELEASED_BINARY
    settings = SETTINGS | {"storage.archive_checkpoint_interval": "5s"}
    stopped_cluster.start_cluster("--archive", settings=settings)
    stopped_cluster.wait_until_healthy()
    return stopped_cluster


def write_and_trim(cluster, prefix):
    """Returns the positions of transfers whose first payloads only the archives hold."""
    with Connection(cluster.get_address("gateway")) as connection:
        positions = write_transfers(connection, prefix, mebibytes=3)
    first_position, *_, last_position = positions.values()
    wait_until_archived(cluster, last_position)
    wait_for_trimmed_log(cluster, None, get_lsn(first_position))
    return positions


def replace_processes(cluster, binary, *names):
    for name in names:
        replace_process(cluster, binary, name, status_binary=BINARY)


def restore_from_archive(cluster, binary, positions):
    """Destroys the cluster, and expects `binary` to restore the transfers from a new checkpoint."""
    cluster.verify_replicas()
    last_lsn = max(map(get_lsn, positions.values()))
    wait_until(lambda: max(list_checkpoint_lsns(cluster, "dr")) >= last_lsn, "dr has a new checkpoint",
               TRIM_TIMEOUT)
    destroy_cluster(cluster)
    cluster.kill_processes("gateway")
    cluster.binary = binary
    cluster.run_admin_command("restore", *make_archive_options(cluster), "--node", "main1")
    start_restored_cluster(cluster)
    connection = cluster.connect_primary()
    assert_payloads(connection, positions)
    assert int(parse_map(connection.run_command("ACCOUNT.GET", "target"))["balance"]) == len(positions)


def test_both_releases_share_a_cluster_and_the_upgrade_is_finalized(released_cluster, start_program):
    cluster = released_cluster
    positions = write_and_trim(cluster, "old")
    gateways = [cluster.get_address("gateway"), get_spare_address(cluster, 0)]
    start_program(cluster, BINARY, "gateway", "--config", cluster.config_path, "--listen", gateways[1])
    wait_until(lambda: get_releases(cluster, BINARY).get(gateways[1]) == get_release(BINARY),
               "the new gateway has links")

    with contextlib.ExitStack() as stack:
        load = GatewayLoad(cluster, gateways)
        stack.callback(load.cancel)
        replace_processes(cluster, BINARY, "monitor1", "monitor2", "main2", "main3", "dr1")
        for primary in ("main1", "main2"):
            switch_over(cluster, primary)
            positions |= write_and_trim(cluster, primary)
        replace_processes(cluster, BINARY, "monitor3", "main1", "main4", "dr2")
        cluster.binary = BINARY
        wait_until(lambda: cluster.run_admin_command("upgrade", "finalize", check=False).returncode == 0,
                   "the upgrade is finalized", interval=0.2)
        positions |= write_and_trim(cluster, "finalized")
        load.finish_and_verify()
    restore_from_archive(cluster, BINARY, positions)


def test_previous_release_takes_back_the_data_the_backups_and_the_archive(released_cluster):
    cluster = released_cluster
    positions = write_and_trim(cluster, "old")
    create_backup(cluster, RELEASED_BINARY, source="dr1")
    replace_processes(cluster, BINARY, *MONITORS, *reversed(NODES))
    positions |= write_and_trim(cluster, "new")
    backup_position = create_backup(cluster, BINARY, source="dr2")["position"]
    replace_processes(cluster, RELEASED_BINARY, *MONITORS, *reversed(NODES))
    positions |= write_and_trim(cluster, "returned")
    restore_from_archive(cluster, RELEASED_BINARY, positions)

    destroy_cluster(cluster)
    report = cluster.run_json_command("restore", "--from", cluster.directory / "backups", "--node", "main1")
    assert report["position"] == backup_position

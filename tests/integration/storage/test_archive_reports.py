"""The reports count the archive's locations. The unit tests of the module admin have more cases."""

import os
import re

from ..backup.test_archive_restore import restore_data
from ..backup.test_backup import create_backup, destroy_cluster, start_restored_cluster
from ..support.storage import SMALL_SEGMENTS, TRIM_TIMEOUT, assert_payloads, get_lsn, write_transfers
from .test_archive import NO_LOCAL_LOG, list_log_objects, wait_until_archived, wait_until_trimmed


def test_reports_notice_the_loss_of_trimmed_log(make_cluster):
    cluster = make_cluster("--archive", settings=NO_LOCAL_LOG)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=18)
    wait_until_trimmed(cluster, positions)

    def delete_first_payload(site):
        lsn = get_lsn(positions["old-0"])
        path = next(path for path in list_log_objects(cluster, site) if int(path.name) >= lsn)
        path.unlink()
        return path

    def wait_for_risk(text):
        cluster.wait_for_status(lambda status: text in status["site_loss_risk"], f"status says {text!r}")

    def wait_until_safe():
        cluster.wait_for_status(lambda status: status["survives_site_loss"], "a site's loss loses nothing")

    wait_until_safe()
    location = cluster.directory / "archive" / "dr"
    location.rename(cluster.directory / "unmounted")
    wait_for_risk("only site main holds")
    assert "The archive has the objects" in cluster.run_admin_command("verify").stdout
    (cluster.directory / "unmounted").rename(location)
    wait_until_safe()

    cluster.run_admin_command("archive", "stop")
    location.rename(cluster.directory / "unmounted")
    wait_for_risk("only site main holds")
    (cluster.directory / "unmounted").rename(location)
    wait_until_safe()

    # Opening a FIFO blocks, like a request to a hung file system.
    os.mkfifo(delete_first_payload("main"))
    cluster.run_admin_command("verify")
    delete_first_payload("dr")
    result = cluster.run_admin_command("verify", "--timeout", "10s", check=False)
    assert result.returncode == 1 and "the scan of site main did not finish" in result.stdout
    delete_first_payload("main")
    result = cluster.run_admin_command("verify", check=False)
    assert result.returncode == 1 and "no node and no archive location has" in result.stdout


def test_reports_wait_for_the_copy_of_payloads_restored_without_their_archive(make_cluster):
    cluster = make_cluster("--archive", settings=SMALL_SEGMENTS | {"timeouts.silence_timeout": "5s"})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=64)
    wait_until_archived(cluster, positions)
    create_backup(cluster)
    destroy_cluster(cluster)
    (cluster.directory / "archive").rename(cluster.directory / "lost")
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(re.sub(r"\[\[archive\]\]\n(?:[^\[\n].*\n)*", "", config_text))
    restore_data(cluster, "--from", cluster.directory / "backups")
    cluster.run_cluster_command("link", "main", "dr", "--bandwidth-mbit", 8)
    start_restored_cluster(cluster)
    cluster.run_admin_command("archive", "stop")

    result = cluster.run_admin_command("verify", check=False)
    assert result.returncode == 1 and re.search("still copying old payloads.*dr1", result.stdout)
    cluster.wait_for_status(lambda status: "only site main holds" in status["site_loss_risk"],
                            "status names the site with the payloads")

    cluster.run_cluster_command("link", "main", "dr", "--bandwidth-mbit", 1000)
    cluster.wait_for_status(lambda status: all(not node["backfill"] for node in status["nodes"]),
                            "every backfill has ended", TRIM_TIMEOUT)
    assert cluster.get_status()["survives_site_loss"]
    cluster.run_admin_command("verify")
    assert_payloads(cluster.open_connection("dr1"), dict(list(positions.items())[::64]))

"""The reports count the archive's locations. The unit tests of the module admin have more cases."""

import os

from ..support.storage import get_lsn, write_transfers
from .test_archive import NO_LOCAL_LOG, list_log_objects, wait_until_trimmed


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

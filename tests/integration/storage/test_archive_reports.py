"""The reports count the archive's locations. The unit tests of the module admin have more cases."""

from ..support.polling import wait_until
from ..support.storage import write_transfers
from .test_archive import NO_LOCAL_LOG, list_log_objects, wait_until_trimmed


def test_reports_notice_the_loss_of_trimmed_log(make_cluster):
    cluster = make_cluster("--archive", settings=NO_LOCAL_LOG)
    wait_until_trimmed(cluster, write_transfers(cluster.connect_primary(), "old", mebibytes=18))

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

    wait_until(lambda: len(list_log_objects(cluster, "main")) > 1, "the archive has several objects")
    list_log_objects(cluster, "main")[0].unlink()
    cluster.run_admin_command("verify")
    list_log_objects(cluster, "dr")[0].unlink()
    result = cluster.run_admin_command("verify", check=False)
    assert result.returncode == 1 and "no node and no archive location has" in result.stdout

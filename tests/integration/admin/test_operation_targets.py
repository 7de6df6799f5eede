"""An online change does not rely on a node that reports that it cannot do its part."""

import re

import pytest

from ..support.polling import wait_until
from .test_operation_checks import wait_for_refusal, wait_until_unreachable


@pytest.mark.parametrize(("pattern", "replacement", "expected_text"), [
    (r"(?m)^min_free_bytes = .*$", 'min_free_bytes = "1000000GiB"', "dr3 cannot flush"),
    (r'name = "dr3"\nsite = "dr"', 'name = "dr3"\nsite = "main"', 'dr3 runs with site = "main"'),
], ids=["full_disk", "other_site"])
def test_unusable_node_is_not_added_while_a_standby_restarts(make_cluster, pattern, replacement,
                                                             expected_text):
    # With this timeout, a stall of main1 causes no failover.
    cluster = make_cluster("--rule", "ALL OF standbys AND ANY 1 OF remote", "--spare", "dr3=dr",
                           settings={"timeouts.failure_timeout": "60s", "storage.min_free_bytes": "1MiB"})
    text = cluster.config_path.read_text()
    edited_text, replacement_count = re.subn(pattern, replacement, text)
    assert replacement_count == 1
    cluster.config_path.write_text(edited_text)
    cluster.start_processes("dr3")
    cluster.config_path.write_text(text)

    def add_member(*options):
        return cluster.run_admin_command("member", "add", "dr3", *options, check=False)

    wait_until(lambda: expected_text in add_member("--dry-run").stderr, "dr3 reports its problem")
    cluster.kill_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    wait_until_unreachable(cluster, "dr1")
    wait_for_refusal(add_member, expected_text)

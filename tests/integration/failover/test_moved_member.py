"""An update of a member's addresses does not rely on a moved node that cannot flush."""

from ..support.polling import wait_until
from .test_node_address import start_moved_node, wait_for_address_refusal


def test_dry_run_warns_of_a_moved_node_with_a_full_disk(make_cluster, start_program):
    cluster = make_cluster("--sites", "main=1,dr=2", "--rule", "ANY 1 OF remote",
                           settings={"timeouts.failure_timeout": "60s", "storage.min_free_bytes": "1MiB"})
    cluster.kill_processes("dr1")
    node, cluster.config_path = start_moved_node(
        cluster, start_program, "dr1", {'min_free_bytes = "1MiB"': 'min_free_bytes = "1000000GiB"'})
    wait_for_address_refusal(node, "dr1")

    def has_warning():
        result = cluster.run_admin_command("member", "set", "dr1", "--update-addresses", "--dry-run",
                                           check=False)
        return "dr1 cannot flush" in result.stdout + result.stderr

    wait_until(has_warning, "the dry run reports the full disk of dr1")

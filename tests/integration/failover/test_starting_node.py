"""A node process whose data is not open yet."""

from ..support.cluster import MAIN_NODES
from ..support.damage import start_in_background
from ..support.polling import wait_until
from ..support.storage import write_transfers


def test_forced_promotion_is_refused_for_an_unnamed_node_whose_start_hangs(make_cluster, start_program):
    cluster = make_cluster(has_disk_faults=True)
    cluster.kill_processes("dr1")
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.pause_processes(*MAIN_NODES, "dr2")
    cluster.kill_processes(*MAIN_NODES, "dr2")
    cluster.start_processes("dr1")
    cluster.disks.set_fault("stall_read", "dr2", path_prefix="state")
    start_in_background(cluster, start_program, "dr2")
    wait_until(lambda: cluster.disks.has_stalled_read("dr2"), "the start of dr2 hangs")

    def run_promotion(*destroyed_names):
        return cluster.run_admin_command("promote", "--to", "dr1", "--accept-data-loss", "--dry-run",
                                         "--destroyed", ",".join(destroyed_names), check=False)

    wait_until(lambda: run_promotion(*MAIN_NODES, "dr2").returncode == 0, "only dr2 prevents the promotion")
    result = run_promotion(*MAIN_NODES)
    assert result.returncode != 0 and "dr2" in result.stderr


def test_primary_whose_start_hangs_is_replaced_without_the_failure_timeout(make_cluster, start_program):
    cluster = make_cluster(has_disk_faults=True,
                           settings={"timeouts.failure_timeout": "60s", "timeouts.site_loss_timeout": "120s"})
    name = cluster.get_status()["primary"]
    cluster.kill_processes("monitors")
    cluster.kill_processes(name)
    cluster.disks.set_fault("stall_read", name, path_prefix="state")
    start_in_background(cluster, start_program, name)
    wait_until(lambda: cluster.disks.has_stalled_read(name), f"the start of {name} hangs")
    cluster.start_processes("monitors")
    wait_until(lambda: cluster.get_status()["primary"] not in (None, name), "another node is the primary",
               timeout=10)

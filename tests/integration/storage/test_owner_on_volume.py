"""The owner file of a log that is a volume of its own is destroyed, although the log is intact."""

from ..support.damage import TWO_NODE_NAMES, TWO_NODES
from ..support.storage import write_transfers


def test_recovery_counts_a_log_volume_whose_owner_file_is_destroyed(make_cluster):
    cluster = make_cluster(*TWO_NODES)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    epoch = cluster.get_status()["epoch"]
    cluster.pause_processes(*TWO_NODE_NAMES)
    cluster.kill_processes(*TWO_NODE_NAMES)
    for name in TWO_NODE_NAMES:
        log_path = cluster.directory / name / "log"
        log_path.symlink_to(log_path.rename(cluster.directory / f"{name}-log-volume"))
        (log_path / "owner").write_bytes(b"damaged" * 8)
    cluster.start_processes(*TWO_NODE_NAMES)
    cluster.wait_for_new_epoch(epoch)

"""After a power loss, a read error hides the end of every log, and later ends."""

import pytest

from .test_faulty_log import cut_power_together, wait_for_blocked_repair
from ..support.damage import (BLOCK_BYTES, TWO_NODE_NAMES, TWO_NODES, assert_node_payloads, confirm_write,
                              get_end_lsn, write_old_transfers)
from ..support.storage import list_segments


@pytest.mark.parametrize("has_restart", [False, True])
def test_writes_resume_once_the_last_block_is_readable_again(make_cluster, has_restart):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    positions, _ = write_old_transfers(cluster)
    # If the log ended just before a block boundary, the marker's block would hold none of it.
    padding = "x" * ((BLOCK_BYTES // 2 - get_end_lsn(positions)) % BLOCK_BYTES)
    assert cluster.connect_primary().run_command("SET", "padding", padding) == b"OK"
    cut_power_together(cluster, *TWO_NODE_NAMES)
    for name in TWO_NODE_NAMES:
        path = list_segments(cluster, name)[-1]
        marker_offset = path.read_bytes().rindex(b"SLWM")
        cluster.disks.set_fault("fail_read", name, path_prefix=f"log/{path.name}", offset=marker_offset)
    cluster.start_processes(*TWO_NODE_NAMES)
    for name in TWO_NODE_NAMES:
        wait_for_blocked_repair(cluster, name)
    if has_restart:
        cluster.kill_processes(*TWO_NODE_NAMES)
    cluster.disks.clear_all_faults()
    cluster.start_processes(*TWO_NODE_NAMES)

    confirm_write(cluster, "later")
    assert_node_payloads(cluster, "dr1", positions)

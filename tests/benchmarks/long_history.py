"""Times switchovers on a local cluster with a long history. docs/runbooks.md has the results.

Usage: python3 -m tests.benchmarks.long_history EPOCH_COUNT
"""

import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

from tests.integration.support.cluster import Cluster
from tests.integration.support.ports import reserve_port_range
from tests.integration.test_long_history import extend_history

BYTES_PER_EPOCH = 10

os.environ.update(ETCD_MAX_REQUEST_BYTES=str(10 << 20), ETCD_QUOTA_BACKEND_BYTES=str(8 << 30))
with (reserve_port_range() as base_port, tempfile.TemporaryDirectory() as directory,
      contextlib.closing(Cluster(Path(directory), base_port)) as cluster):
    cluster.start_cluster(settings={"etcd.max_request_bytes": "10MiB"})
    cluster.wait_until_healthy()
    cluster.wait_for_new_epoch(extend_history(cluster, int(sys.argv[1]) * BYTES_PER_EPOCH))
    for node in ("dr1", "main2", "dr2"):
        status = cluster.wait_until_healthy()
        start_time = time.monotonic()
        cluster.run_admin_command("switchover", "--to", node)
        print(f"epoch={status['epoch']} record_bytes={status['record_bytes']} "
              f"switchover_seconds={time.monotonic() - start_time:.2f}")

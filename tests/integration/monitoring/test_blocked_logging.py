"""A process whose standard error is blocked keeps working."""

import contextlib
import fcntl
import os
import subprocess

from ..support.cluster import BINARY, NODES
from ..support.polling import RECOVERY_TIMEOUT
from ..support.resp import is_position


def test_cluster_commits_and_fails_over_with_every_standard_error_full(cluster):
    kinds = dict.fromkeys(NODES, "node") | dict.fromkeys(cluster.list_running("monitor"), "monitor")
    cluster.kill_processes("nodes", "monitors")
    with contextlib.ExitStack() as stack:
        read_end, write_end = os.pipe()
        stack.callback(os.close, read_end)
        stack.callback(os.close, write_end)
        os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
        processes = {}
        for name, kind in kinds.items():
            command = [BINARY, kind, "--config", cluster.config_path, "--name", name]
            processes[name] = stack.enter_context(subprocess.Popen(command, stderr=write_end))
            stack.callback(processes[name].kill)

        status = cluster.wait_until_healthy()
        processes.pop(status["primary"]).kill()
        cluster.wait_for_new_epoch(status["epoch"])
        cluster.wait_until_writable()
        assert is_position(cluster.connect_primary().run_command("ACCOUNT.CREATE", "payer"))
        for process in processes.values():
            process.terminate()
        assert {process.wait(RECOVERY_TIMEOUT) for process in processes.values()} == {0}

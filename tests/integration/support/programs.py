"""Runs client programs that find a cluster through $SITELOG_GATEWAY or $SITELOG_MONITORS.

$SITELOG_CLIENT_PYTHON selects another interpreter, and so another redis-py.
"""

import os
import subprocess
import sys
import tempfile

from .cluster import COMMAND_TIMEOUT, REPOSITORY_ROOT
from .polling import wait_until

EXAMPLES = REPOSITORY_ROOT / "examples"
PYTHON = os.environ.get("SITELOG_CLIENT_PYTHON", sys.executable)


class Program:
    """A running process. Its standard error is copied to the test's when it is closed."""

    def __init__(self, cluster, *command):
        monitors = ",".join(map(cluster.get_address, cluster.list_running("monitor")))
        environment = {"SITELOG_MONITORS": monitors, "PYTHONPATH": str(EXAMPLES / "python")}
        if "gateway" in cluster.list_processes():
            environment["SITELOG_GATEWAY"] = cluster.get_address("gateway")
        if (tls_directory := cluster.directory / "tls").exists():
            environment.update(SITELOG_CA_FILE=str(tls_directory / "ca.crt"), SITELOG_USER="writer",
                               SITELOG_PASSWORD_FILE=str(tls_directory / "writer.password"))
        self._output = tempfile.NamedTemporaryFile()
        self._errors = tempfile.NamedTemporaryFile()
        self._process = subprocess.Popen(
            [str(word) for word in command], stdin=subprocess.PIPE, stdout=self._output, stderr=self._errors,
            env=os.environ | environment)

    def read_lines(self):
        with open(self._output.name) as output:
            return output.read().splitlines()

    def read_errors(self):
        with open(self._errors.name) as errors:
            return errors.read()

    def wait_for_lines(self, line_count):
        def has_lines():
            assert self._process.poll() is None, f"{self._process.args} exited early"
            return len(self.read_lines()) >= line_count

        wait_until(has_lines, f"{self._process.args} prints {line_count} lines")

    def finish(self):
        """Closes the standard input, expects exit status 0 and returns the output's lines."""
        self._process.stdin.close()
        assert self._process.wait(COMMAND_TIMEOUT) == 0, self._process.args
        return self.read_lines()

    def close(self):
        self._process.kill()
        self._process.wait()
        self._process.stdin.close()
        self._output.close()
        if not self._errors.closed:
            sys.stderr.write(self.read_errors())
        self._errors.close()

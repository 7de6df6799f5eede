"""A gateway beside the one that `sitelog cluster` runs."""

import signal
import subprocess

PORT_OFFSET = 200


class SecondGateway:
    def __init__(self, cluster, binary):
        self.address = f"127.0.0.1:{cluster.base_port + PORT_OFFSET}"
        self._command = [binary, "gateway", "--config", cluster.config_path, "--listen", self.address]
        self._log_path = cluster.directory / "logs/gateway2.log"
        self.start_process()

    def start_process(self):
        with self._log_path.open("a") as log_file:
            self._process = subprocess.Popen(self._command, stdout=log_file, stderr=log_file)

    def is_running(self):
        return self._process.poll() is None

    def stop_process(self, signal_number=signal.SIGKILL):
        self._process.send_signal(signal_number)
        self._process.wait()

    def close(self):
        self.stop_process()

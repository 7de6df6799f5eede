"""A real S3 server on loopback: the SeaweedFS that $SITELOG_WEED_BINARY names."""

import contextlib
import json
import os
import pathlib
import subprocess
import tempfile

import pytest

from .polling import wait_until
from .ports import reserve_port_range

ACCESS_KEY = "test-id"
SECRET_KEY = "test-secret"
BUCKET = "sitelog"
START_TIMEOUT = 120


class S3Server:
    def __init__(self, directory, base_port):
        self.directory = directory
        self.endpoint = f"http://127.0.0.1:{base_port}"
        self.credentials_path = directory / "credentials"
        self.credentials_path.write_text(
            f"aws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n")

    def make_url(self, prefix):
        return f"s3://{BUCKET}/{prefix}?endpoint={self.endpoint}"

    def send_request(self, method, path, body=b""):
        """Returns whether the request succeeded."""
        command = ["curl", "--disable", "--silent", "--fail", "--noproxy", "*", "--max-time", "5",
                   "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
                   "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                   "--header", "Content-Type: application/octet-stream",
                   "--request", method, "--data-binary", "@-", f"{self.endpoint}/{BUCKET}{path}"]
        return subprocess.run(command, input=body, capture_output=True).returncode == 0


def make_command(binary, directory, base_port):
    identity = {"name": "test", "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
                "actions": ["Admin", "Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    ports = [f"-{service}.port{suffix}" for service in ("s3", "master", "volume", "filer")
             for suffix in ("", ".grpc")]
    return [binary, "server", f"-dir={directory}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
            "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100",
            "-volume.minFreeSpace=0", "-s3", f"-s3.config={directory}/s3.json", "-s3.port.iceberg=0",
            f"-s3.localSocket={directory}/s3.sock", f"-filer.localSocket={directory}/filer.sock",
            *(f"{flag}={base_port + index}" for index, flag in enumerate(ports))]


@contextlib.contextmanager
def run_s3_server():
    """Yields an S3Server that has an empty bucket, or skips the test."""
    binary = os.environ.get("SITELOG_WEED_BINARY")
    if not binary:
        pytest.skip("SITELOG_WEED_BINARY is not set; see scripts/install-seaweedfs")
    with reserve_port_range() as base_port, tempfile.TemporaryDirectory(prefix="sitelog-s3-") as name:
        server = S3Server(pathlib.Path(name), base_port)
        with subprocess.Popen(make_command(binary, server.directory, base_port), cwd=name) as process:
            try:
                wait_until(lambda: server.send_request("PUT", ""), "the bucket exists", START_TIMEOUT, 0.2)
                wait_until(lambda: server.send_request("PUT", "/ready", b"x" * 4096),
                           "the volume server stores an object", START_TIMEOUT, 0.2)
                yield server
            finally:
                process.kill()

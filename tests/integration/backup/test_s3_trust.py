"""With `ca_file`, the system's certificate authorities do not vouch for an S3 endpoint."""

import http.server
import ssl
import subprocess
import threading

import pytest

from ..support.cluster import BINARY


def create_certificate(path):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                    "-nodes", "-subj", f"/CN={path.stem}", "-addext", "subjectAltName=IP:127.0.0.1",
                    "-out", path, "-keyout", path.with_suffix(".key")], check=True, capture_output=True)


def test_ca_file_replaces_the_authorities_of_the_system(tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("a mount namespace requires root")
    system_directory = tmp_path / "system"
    system_directory.mkdir()
    server_path, other_path = system_directory / "ca-certificates.crt", tmp_path / "other.crt"
    for path in (server_path, other_path):
        create_certificate(path)
    (system_directory / "server.pem").write_bytes(server_path.read_bytes())
    subprocess.run(["openssl", "rehash", system_directory], check=True, capture_output=True)
    (tmp_path / "credentials").write_text("aws_access_key_id = id\naws_secret_access_key = secret\n")
    request_paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            request_paths.append(self.path)
            self.send_error(403)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(server_path, server_path.with_suffix(".key"))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()

        def verify_archive(*options):
            return subprocess.run(
                ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/ssl/certs; exec "$@"',
                 system_directory, BINARY, "archive", "verify",
                 "--credentials-file", tmp_path / "credentials",
                 f"--archive=s3://main?endpoint=https://127.0.0.1:{server.server_port}", *options],
                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout

        assert "certificate" in verify_archive("--ca-file", other_path)
        assert not request_paths
        assert "403" in verify_archive()
        server.shutdown()

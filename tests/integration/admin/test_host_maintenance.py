"""member can-stop --host, and doctor's advice for an etcd that the monitors cannot use."""

import contextlib
import http.server
import json
import subprocess
import threading

from ..gateway.support import DelayingProxy
from ..support.cluster import run_sitelog
from ..support.polling import wait_until


def write_config(cluster, output_directory, old_address, new_address):
    config_path = output_directory / "edited.toml"
    config_path.write_text(cluster.config_path.read_text().replace(f'"{old_address}"', f'"{new_address}"'))
    return config_path


def test_can_stop_refuses_a_host_that_the_majority_of_etcd_needs(cluster, tmp_path):
    etcd_address = cluster.get_address("etcd2")
    proxy_address = etcd_address.replace("127.0.0.1", "127.0.0.2")
    config_path = write_config(cluster, tmp_path, etcd_address, proxy_address)

    def check_host(host):
        return run_sitelog("member", "can-stop", "--host", host, "--config", config_path, check=False)

    with contextlib.closing(DelayingProxy(proxy_address, etcd_address)):
        wait_until(lambda: check_host("127.0.0.2").returncode == 0, "the host of etcd2 can stop")
        assert "is the primary" in check_host("localhost").stdout
        assert "no node, monitor or etcd member" in check_host("127.0.0.3").stderr
        assert "without a port" in check_host(proxy_address).stderr
        cluster.kill_processes("etcd3")
        result = check_host("127.0.0.2")
    assert result.returncode == 1
    assert "etcd would have no majority" in result.stdout and f"{proxy_address} would stop" in result.stdout


def test_can_stop_counts_a_member_of_etcd_that_the_file_lacks(cluster, tmp_path):
    etcd_address = cluster.get_address("etcd2")
    proxy_address = etcd_address.replace("127.0.0.1", "127.0.0.2")
    config_path = write_config(cluster, tmp_path, etcd_address, proxy_address)

    def check_host():
        return run_sitelog("member", "can-stop", "--host", "127.0.0.2", "--config", config_path, check=False)

    # etcd refuses a new member until the others have been connected for 5 s.
    command = ["etcdctl", "--endpoints", etcd_address, "member", "add", "etcd4",
               "--peer-urls=" + "http://" + etcd_address.replace("127.0.0.1", "127.0.0.3")]
    with contextlib.closing(DelayingProxy(proxy_address, etcd_address)):
        wait_until(lambda: check_host().returncode == 0, "the host of etcd2 can stop")
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0,
                   "etcd has a fourth member", interval=0.5)
        wait_until(lambda: "an unstarted member is unusable" in check_host().stdout,
                   "the host of etcd2 cannot stop")


def test_doctor_names_a_missing_json_gateway(cluster, tmp_path):
    class NotFoundHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(404)

    with http.server.ThreadingHTTPServer(("127.0.0.2", 0), NotFoundHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.2:{server.server_port}"
        config_path = write_config(cluster, tmp_path, cluster.get_address("etcd3"), address)
        report = json.loads(run_sitelog("doctor", "--json", "--config", config_path, check=False).stdout)
        server.shutdown()
    [finding] = [finding for finding in report["findings"] if finding["subject"] == address]
    assert finding["result"] == "failure" and "enable-grpc-gateway=true" in finding["message"]

"""The hosts of the deployment guide as loopback addresses, each with its own processes."""

import os
import subprocess

from .cluster import Connection, ErrorReply, require_condition, wait_until

HOSTS = ["main1", "main2", "main3", "main4", "dr1", "dr2", "witness1"]
MONITOR_HOSTS = ["main2", "dr1", "witness1"]


def get_service_address(host):
    return f"127.0.1.{HOSTS.index(host) + 11}"


class LoopbackHosts:
    """With `has_replication_network`, each host has a second address for its peer_address."""

    def __init__(self, cluster, options, has_replication_network=False):
        self.cluster, self.port, self.directory = (
            cluster,
            options.base_port,
            os.path.abspath(options.directory),
        )
        self.has_replication_network = has_replication_network
        self.config_path = os.path.join(self.directory, "cluster.toml")
        self.endpoints = [f"{get_service_address(host)}:{self.port + 4}" for host in MONITOR_HOSTS]
        self.processes = {host: [] for host in HOSTS}

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for host in HOSTS:
            self.stop_host(host)

    def format_addresses(self, host, port):
        peer_host = (
            f"127.0.2.{HOSTS.index(host) + 11}" if self.has_replication_network else get_service_address(host)
        )
        return (
            f'site = "{host[:-1]}"\npeer_address = "{peer_host}:{port}"\nclient_address ='
            f' "{get_service_address(host)}:{port + 1}"\n'
        )

    def start_process(self, host, *command):
        self.processes[host].append(
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        )

    def start_cluster(self):
        """Returns when main1 is the primary and dr2 could stop."""
        text = (
            f"[etcd]\nendpoints = {self.endpoints}\n[storage]\nmemory_bytes ="
            ' "128MiB"\n[timeouts]\nsilence_timeout = "5s"\n'
        )
        for host in HOSTS[:6]:
            text += (
                f'[[node]]\nname = "{host}"\ndata_directory = "{self.directory}/{host}"\npriority ='
                f' {int(host == "main1")}\nruntime_directory ='
                f' "{self.directory}/run-{host}"\n{self.format_addresses(host, self.port)}'
            )
        for index, host in enumerate(MONITOR_HOSTS):
            text += f'[[monitor]]\nname = "monitor{index + 1}"\n{self.format_addresses(host, self.port + 2)}'
        with open(self.config_path, "w") as file:
            file.write(text)
        peer_urls = {host: f"http://{get_service_address(host)}:{self.port + 5}" for host in MONITOR_HOSTS}
        for index, (host, endpoint) in enumerate(zip(MONITOR_HOSTS, self.endpoints)):
            self.start_process(
                host,
                "etcd",
                "--name",
                host,
                "--data-dir",
                f"{self.directory}/etcd-{host}",
                "--listen-client-urls",
                f"http://{endpoint}",
                "--advertise-client-urls",
                f"http://{endpoint}",
                "--listen-peer-urls",
                peer_urls[host],
                "--initial-advertise-peer-urls",
                peer_urls[host],
                "--initial-cluster",
                ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            )
            self.start_process(
                host,
                self.cluster.binary,
                "monitor",
                "--config",
                self.config_path,
                "--name",
                f"monitor{index + 1}",
            )
        for host in HOSTS[:6]:
            self.start_process(
                host, self.cluster.binary, "node", "--config", self.config_path, "--name", host
            )
        for arguments in (
            ["init"],
            ["member", "can-stop", "dr2"],
            ["switchover", "--to", "main1"],
            ["member", "can-stop", "dr2"],
        ):
            require_condition(
                wait_until(lambda: self.run_command(*arguments).returncode == 0, 40, 0.5),
                f"{arguments} failed",
            )

    def stop_host(self, host):
        for process in self.processes[host]:
            process.kill()
            process.wait()

    def run_command(self, *arguments):
        return self.cluster.run_program(*arguments, "--config", self.config_path)

    def try_write(self, host):
        try:
            with Connection(f"{get_service_address(host)}:{self.port + 1}", 15) as connection:
                return connection.run_command("SET", "key", "value")
        except OSError as error:
            return ErrorReply(f"DISCONNECTED {error}")

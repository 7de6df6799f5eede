"""A cluster with one network namespace for each host, joined by a bridge, so that faults act on real packets.

It needs root, `unshare`, `nsenter`, `ip` and `etcd`. Call enter_private_network() first: the bridge and the
clients then live in a new namespace, and the caller's network is not touched.
"""

import json
import os
import subprocess
import sys

from .cluster import ALL_NODES, require_condition, wait_until

MONITOR_SITES = {"monitor1": "main", "monitor2": "dr", "monitor3": "witness"}
HOSTS = ALL_NODES + list(MONITOR_SITES)  # Each monitor's host also runs one etcd member.


def enter_private_network():
    """Restarts this script in a new network namespace. Exits with 2 if that is not permitted."""
    if os.environ.get("SITELOG_PRIVATE_NETWORK") == str(os.getpid()):
        return
    if subprocess.run(["unshare", "-n", "true"]).returncode != 0:
        print("PRECONDITION NOT MET: `unshare -n` failed")
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "-n", sys.executable, *sys.orig_argv[1:]],
        {**os.environ, "SITELOG_PRIVATE_NETWORK": str(os.getpid())},
    )


def run_checked(*command):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    require_condition(result.returncode == 0, f"{command} failed: {result.stderr}")
    return result.stdout


def get_host_address(host):
    return f"10.201.0.{HOSTS.index(host) + 1}"


class NetworkCluster:
    """Starts the processes for `cluster`, whose client and administrative methods then work."""

    def __init__(self, cluster, host_mtu=9000):
        self.cluster, self.host_mtu = cluster, host_mtu
        self.namespace_holders, self.processes = {}, {}

    def make_host_command(self, host, *command):
        return ["nsenter", "-t", str(self.namespace_holders[host].pid), "-n", *map(str, command)]

    def run_on_host(self, host, *command):
        return run_checked(*self.make_host_command(host, *command))

    def create_network(self):
        """Clients have an MTU of 1,500. gso_max_segs=1 makes each packet a single frame, as on a wire."""
        run_checked("ip", "link", "set", "lo", "up")
        run_checked("ip", "link", "add", "name", "switch", "type", "bridge")
        run_checked("ip", "address", "add", "10.201.0.254/24", "dev", "switch")
        run_checked("ip", "link", "set", "switch", "gso_max_segs", 1, "up")
        run_checked("ip", "route", "replace", "10.201.0.0/24", "dev", "switch", "mtu", 1500, "advmss", 1460)
        own_namespace = os.readlink("/proc/self/ns/net")
        for host in HOSTS:
            holder = self.namespace_holders[host] = subprocess.Popen(["unshare", "-n", "sleep", "3600"])
            require_condition(
                wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, 5, 0.01),
                f"no namespace for {host}",
            )
            run_checked(
                "ip",
                "link",
                "add",
                "name",
                host,
                "mtu",
                self.host_mtu,
                "type",
                "veth",
                "peer",
                "name",
                "eth0",
                "mtu",
                self.host_mtu,
                "netns",
                holder.pid,
            )
            run_checked("ip", "link", "set", "dev", host, "master", "switch", "up")
            self.run_on_host(host, "ip", "link", "set", "lo", "up")
            self.run_on_host(host, "ip", "address", "add", get_host_address(host) + "/24", "dev", "eth0")
            self.run_on_host(host, "ip", "link", "set", "eth0", "gso_max_segs", 1, "up")

    def write_config(self, top_level_lines):
        port = self.cluster.base_port
        endpoints = [f"{get_host_address(host)}:{port + 2}" for host in MONITOR_SITES]
        lines = [
            "insecure = true",
            *top_level_lines,
            "[etcd]",
            f"endpoints = {json.dumps(endpoints)}",
            "[storage]",
            'memory_bytes = "256MiB"',
            'segment_bytes = "8MiB"',
        ]
        for host in HOSTS:
            address = get_host_address(host)
            lines += [
                "[[node]]" if host in ALL_NODES else "[[monitor]]",
                f'name = "{host}"',
                f'site = "{MONITOR_SITES.get(host, host[:-1])}"',
                f'peer_address = "{address}:{port}"',
                f'client_address = "{address}:{port + 1}"',
            ]
            if host in ALL_NODES:
                lines += [
                    f'data_directory = "{self.cluster.directory}/{host}"',
                    f"priority = {6 - ALL_NODES.index(host)}",
                ]
            self.cluster.addresses[host] = f"{address}:{port + 1}"
        os.makedirs(os.path.join(self.cluster.directory, "logs"))
        with open(self.cluster.config_path, "w") as file:
            file.write("\n".join(lines) + "\n")

    def start_process(self, name, host, *command):
        with open(os.path.join(self.cluster.directory, "logs", name + ".log"), "a") as log_file:
            self.processes[name] = subprocess.Popen(
                self.make_host_command(host, *command), stdout=log_file, stderr=log_file
            )

    def start_sitelog(self, name):
        self.start_process(
            name,
            name,
            self.cluster.binary,
            "node" if name in ALL_NODES else "monitor",
            "--config",
            self.cluster.config_path,
            "--name",
            name,
        )

    def start_cluster(self, top_level_lines=()):
        self.create_network()
        self.write_config(top_level_lines)
        port = self.cluster.base_port
        peer_urls = {host: f"http://{get_host_address(host)}:{port + 3}" for host in MONITOR_SITES}
        for host, peer_url in peer_urls.items():
            client_url = f"http://{get_host_address(host)}:{port + 2}"
            self.start_process(
                "etcd-" + host,
                host,
                "etcd",
                "--name",
                host,
                "--data-dir",
                f"{self.cluster.directory}/etcd-{host}",
                "--listen-client-urls",
                client_url,
                "--advertise-client-urls",
                client_url,
                "--listen-peer-urls",
                peer_url,
                "--initial-advertise-peer-urls",
                peer_url,
                "--initial-cluster",
                ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            )
        for host in HOSTS:
            self.start_sitelog(host)
        require_condition(
            wait_until(lambda: self.cluster.run_admin_command("init").returncode == 0, 30, 0.5),
            "`sitelog init` failed",
        )
        self.cluster.wait_until_healthy()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for process in [*self.processes.values(), *self.namespace_holders.values()]:
            process.kill()
            process.wait()
        if os.path.exists(self.cluster.config_path):
            os.remove(self.cluster.config_path)  # Cluster.stop_cluster then has nothing to do.

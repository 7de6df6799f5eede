"""The configuration and the process command lines of a cluster with one node on each host."""

import argparse
import json
import string
from dataclasses import dataclass
from pathlib import Path

from .suites import GATEWAY_ADDRESS, Case

WITNESS = "witness"  # The host without a node. It also runs the load.
MONITOR_HOSTS = ("main2", "dr1", WITNESS)
USER_NAME = "payments"


def get_site(host_name: str) -> str:
    return host_name.rstrip(string.digits)


def format_keys(values: dict[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


@dataclass(frozen=True)
class Layout:
    addresses: dict[str, str]  # By host name.
    directory: Path
    tls_directory: Path

    @property
    def config_path(self) -> Path:
        return self.directory / "cluster.toml"

    def format_process(self, kind: str, name: str, host_name: str, port: int) -> str:
        address = self.addresses[host_name]
        return f"[[{kind}]]\n" + format_keys({
            "name": name, "site": get_site(host_name), "peer_address": f"{address}:{port}",
            "client_address": f"{address}:{port + 1}"})

    def write_config(self, case: Case) -> None:
        endpoints = [f"{self.addresses[name]}:7420" for name in MONITOR_HOSTS]
        text = format_keys({"insecure": not case.has_tls, "etcd.endpoints": endpoints, **case.settings})
        if case.has_tls:
            text += format_keys({"tls.directory": str(self.tls_directory)}) + "[[user]]\n" + format_keys(
                {"name": USER_NAME, "role": "write", "password_file": str(self.tls_directory / "password")})
        for name in self.addresses:
            if name != WITNESS:
                text += self.format_process("node", name, name, 7400) + format_keys(
                    {"data_directory": str(self.directory / name),
                     "priority": int(name == (case.primary or "main1"))})
        for name in MONITOR_HOSTS:
            text += self.format_process("monitor", f"monitor-{name}", name, 7410)
        self.config_path.write_text(text)

    def make_etcd_command(self, host_name: str, has_tls: bool) -> list[str]:
        def make_url(name: str, port: int) -> str:
            return f"{'https' if has_tls else 'http'}://{self.addresses[name]}:{port}"

        members = ",".join(f"{name}={make_url(name, 7421)}" for name in MONITOR_HOSTS)
        client_url, peer_url = make_url(host_name, 7420), make_url(host_name, 7421)
        command = ["etcd", f"--name={host_name}", f"--data-dir={self.directory / 'etcd'}", "--pre-vote",
                   "--heartbeat-interval=25", "--election-timeout=250",
                   f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
                   f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
                   f"--initial-cluster={members}"]
        for prefix in ("--", "--peer-") if has_tls else ():
            command += [f"{prefix}client-cert-auth", f"{prefix}trusted-ca-file={self.tls_directory}/ca.crt",
                        f"{prefix}cert-file={self.tls_directory}/etcd.crt",
                        f"{prefix}key-file={self.tls_directory}/etcd.key"]
        return command

    def make_commands(self, host_name: str, binary: str, case: Case) -> dict[str, list[str]]:
        """Returns the command line of each process on the host, by kind."""
        commands = {}
        options = ["--config", str(self.config_path), "--name"]
        if host_name != WITNESS:
            commands["node"] = [binary, "node", *options, host_name]
        if host_name in MONITOR_HOSTS:
            commands["monitor"] = [binary, "monitor", *options, f"monitor-{host_name}"]
            commands["etcd"] = self.make_etcd_command(host_name, case.has_tls)
        if host_name == WITNESS and case.has_gateway:
            commands["gateway"] = [binary, "gateway", *options[:2], "--listen", GATEWAY_ADDRESS]
        return commands


def add_layout_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", nargs="+", required=True, metavar="NAME=IP_ADDRESS",
                        help=f"main1, main2, dr1, {WITNESS}, and any further nodes, each a site and a number")
    parser.add_argument("--binary", default="build/sitelog")
    parser.add_argument("--dir", type=Path, default="/var/tmp/sitelog-machines",
                        help="Created on the disk under test")
    parser.add_argument("--tls-dir", type=Path, default="/var/tmp/sitelog-machines-tls")
    parser.add_argument("--bench-options", default="", help="Further options of `sitelog bench`")


def make_layout(arguments: argparse.Namespace) -> Layout:
    return Layout(dict(word.split("=") for word in arguments.hosts), arguments.dir.absolute(),
                  arguments.tls_dir.absolute())

"""Running processes forget every address when the name server is lost, if another NSS source follows `dns`.

The configuration uses host names. The name server stops, and then the network drops all packets for 8 s.
/etc/nsswitch.conf has `hosts: dns files`, or `--hosts-line`; the control has `files dns`. Needs root, for
private mount and network namespaces.
"""

import contextlib
import pathlib
import socket
import subprocess
import threading
import time

from ..support.cluster import require_condition, run_script, wait_until
from ..support.namespaces import enter_private_namespaces, run_system_command

NODES = {"main1": "main", "main2": "main", "main3": "main", "dr1": "dr", "dr2": "dr"}


def serve_names(server):
    """Answers each A query with 127.0.0.1, and any other with no records. Ends when `server` is shut down."""
    while True:
        query, client = server.recvfrom(512)
        if not query:
            return server.close()
        question = query[12:query.index(0, 12) + 5]
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" if question[-4:-2] == b"\0\1" else b""
        server.sendto(
            query[:2] + b"\x81\x80\0\1\0" + bytes([bool(answer)]) + bytes(4) + question + answer, client
        )


def run_scenario(cluster, options):
    directory, port = pathlib.Path(options.directory).absolute(), options.base_port
    hosts_line = "files dns" if options.control else options.hosts_line
    for name, text in {
        "resolv.conf": "nameserver 127.0.0.53\n",
        "nsswitch.conf": f"passwd: files\ngroup: files\nhosts: {hosts_line}\n",
    }.items():
        (directory / name).write_text(text)
        run_system_command("mount", "--bind", directory / name, "/etc/" + name)
    (directory / "run").mkdir()
    run_system_command("mount", "-t", "tmpfs", "none", directory / "run")
    name_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    name_server.bind(("127.0.0.53", 53))
    threading.Thread(target=serve_names, args=(name_server,), daemon=True).start()

    text = (
        f'insecure = true\n[etcd]\nendpoints = ["etcd1.test:{port}"]\n[storage]\nmemory_bytes ='
        ' "256MiB"\nsegment_bytes = "8MiB"\n'
    )
    text += '[timeouts]\nsilence_timeout = "5s"\n[replication]\nreplace_slow_primary = false\n'
    for index, (name, site) in enumerate({**NODES, "monitor1": "dr"}.items()):
        cluster.addresses[name] = f"127.0.0.1:{port + 11 + 2 * index}"
        text += (
            f'[[{"node" if name in NODES else "monitor"}]]\nname = "{name}"\nsite = "{site}"\npeer_address ='
            f' "{name}.test:{port + 10 + 2 * index}"\nclient_address ='
            f' "{name}.test:{port + 11 + 2 * index}"\n'
        )
        if name in NODES:
            text += (
                f'data_directory = "{name}"\nruntime_directory = "run/{name}"\npriority ='
                f' {int(name == "main1")}\n'
            )
    config_path = directory / "names.toml"
    config_path.write_text(text)
    client_url, peer_url = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
    commands = {
        "etcd": [
            "etcd",
            "--data-dir",
            directory / "etcd",
            "--listen-client-urls",
            client_url,
            "--advertise-client-urls",
            client_url,
            "--listen-peer-urls",
            peer_url,
            "--initial-advertise-peer-urls",
            peer_url,
            "--initial-cluster",
            f"default={peer_url}",
        ]
    }
    commands.update(
        {
            name: [
                cluster.binary,
                "node" if name in NODES else "monitor",
                "--config",
                config_path,
                "--name",
                name,
            ]
            for name in cluster.addresses
        }
    )
    processes = {
        name: subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=open(directory / f"{name}.log", "w")
        )
        for name, command in commands.items()
    }
    try:
        require_condition(
            wait_until(lambda: cluster.run_program("init", "--config", config_path).returncode == 0, 40, 1),
            "init failed",
        )
        primary = require_condition(
            wait_until(lambda: cluster.find_writable_node(NODES), 40), "no node accepts writes"
        )
        time.sleep(5)
        with contextlib.suppress(OSError):
            name_server.shutdown(socket.SHUT_RDWR)
        time.sleep(5)
        require_condition(cluster.find_writable_node(NODES) == primary, "writes stopped before the cut")
        ports = f"{port + 10}-{port + 21}"
        run_system_command(
            "nft",
            (
                "add table ip fault; add chain ip fault input { type filter hook input priority 0; }; add"
                f" rule ip fault input tcp dport {ports} drop; add rule ip fault input tcp sport {ports} drop"
            ),
        )
        time.sleep(8)
        run_system_command("nft", "delete table ip fault")
        start_time = time.monotonic()
        writer = wait_until(lambda: cluster.find_writable_node(NODES), 60, 0.2)
        elapsed_seconds = time.monotonic() - start_time
        messages = [
            line[-150:]
            for name in processes
            for line in (directory / f"{name}.log").read_text().splitlines()
            if "resolve" in line
        ]
        return (
            not writer or elapsed_seconds > 30,
            (
                f"with `hosts: {hosts_line}`, {writer or 'no node'} confirmed a write within "
                f"{elapsed_seconds:.1f} s of the heal; {messages[:1]}"
            ),
        )
    finally:
        for process in processes.values():
            process.kill()
            process.wait()
        subprocess.run(["umount", "--lazy", directory / "run"])


enter_private_namespaces()
run_script(__doc__, run_scenario, lambda parser: parser.add_argument("--hosts-line", default="dns files"))

"""16 read-only clients repeat an MGET whose values exceed the reply limit, while 20,000 payments a second
run.

The MGET must get ERR and harm nobody else. Each node has its own host address, as in a deployment, so that it
sizes its thread pools for the whole machine. The control's clients repeat an MGET of the same length that
names small values.
"""

import json
import multiprocessing
import subprocess
import time

from ..support.cluster import Connection, ErrorReply, require_condition, run_script
from ..support.network_cluster import NetworkCluster, enter_private_network

READER_COUNT = 16
KEY_COUNT = 70
READ_SECONDS = 20
MAX_GAP_MS = 2000


def repeat_mget(address, key):
    deadline = time.monotonic() + READ_SECONDS
    try:
        with Connection(address) as connection:
            while time.monotonic() < deadline:
                if not isinstance(connection.run_command("MGET", *[key] * KEY_COUNT), ErrorReply):
                    time.sleep(0.01)
    except OSError:
        pass  # A demoted primary closes its connections.


def run_scenario(cluster, options):
    with NetworkCluster(cluster) as network:
        network.start_cluster()
        primary = cluster.get_status()["primary"]
        command = [
            cluster.binary,
            "bench",
            "--config",
            cluster.config_path,
            "--json",
            "--quiet",
            "--rate",
            "20000",
            "--payload-bytes",
            "100",
            "--seconds",
            str(READ_SECONDS + 6),
        ]
        load = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        try:
            time.sleep(3)
            require_condition(
                cluster.try_command(primary, "MSET", "small", "v", "large", "v" * (1 << 20), timeout=15)
                == "OK",
                "MSET failed",
            )
            readers = [
                multiprocessing.Process(
                    target=repeat_mget,
                    args=(cluster.addresses[primary], "small" if options.control else "large"),
                    daemon=True,
                )
                for _ in range(READER_COUNT)
            ]
            for reader in readers:
                reader.start()
            errors = set()
            while any(reader.is_alive() for reader in readers):
                if isinstance(
                    reply := cluster.try_command(primary, "SET", "probe", 1, timeout=15), ErrorReply
                ) and reply.get_code() in ("BUSY", "NOQUORUM"):
                    errors.add(reply)
                time.sleep(0.2)
            report = json.loads(load.communicate(timeout=90)[0])
        finally:
            load.kill()
        causes = [epoch["cause"] for epoch in cluster.get_history()[1:]]
    return (
        report["max_gap_ms"] > MAX_GAP_MS,
        (
            f"the longest time without a confirmed payment was {report['max_gap_ms']:.0f} ms; "
            f"errors={sorted(errors)} failovers={causes}"
        ),
    )


enter_private_network()
run_script(__doc__, run_scenario)

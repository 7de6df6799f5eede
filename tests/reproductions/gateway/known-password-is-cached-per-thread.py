"""While no node answers, a gateway admits a password that it knows on only one of its threads.

One connection logs in, and all nodes are killed, as in a power loss. Four new connections then log in with
the same password. In the control, four connections log in before the kill, which reaches every thread.
"""

import concurrent.futures
import time

from ..support.cluster import open_tls_connection, read_password, run_script

THREAD_COUNT = 4


def try_login(connection, password):
    start_time = time.monotonic()
    try:
        reply = connection.run_command("AUTH", "writer", password)
    except OSError as error:
        reply = repr(error)
    return reply, round(time.monotonic() - start_time, 1)


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--tls",
        "--sites",
        "main=2,dr=1",
        settings=[
            "storage.memory_bytes=128MiB",
            "timeouts.silence_timeout=5s",
            f"gateway.thread_count={THREAD_COUNT}",
        ],
    )
    cluster.wait_until_healthy()
    for _ in range(THREAD_COUNT if options.control else 1):
        open_tls_connection(cluster, "gateway", "writer").close()
    cluster.run_cluster_command("kill", "nodes")
    time.sleep(1)
    password = read_password(cluster, "writer")
    connections = [open_tls_connection(cluster, "gateway", timeout=40) for _ in range(THREAD_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        results = list(pool.map(lambda connection: try_login(connection, password), connections))
    return any(reply != "OK" for reply, _ in results), f"(reply to AUTH, seconds): {results}"


run_script(__doc__, run_scenario)

"""80 redis-py clients each execute one long pipeline of reads through a gateway, with default settings.

redis-py sends a whole pipeline before it reads a reply. Each pipeline's replies are about 7 MB, which is
below the limit of 64 MiB for unread replies. The control sends the same pipelines to the primary.
"""

import threading
import time
import urllib.request

import redis

from ..support.cluster import require_condition, run_script

CLIENT_COUNT = 80
READ_COUNT = 60_000
ACCOUNT_ID = "a" * 120
STALL_SECONDS = 45  # Exceeds hold_timeout.


def read_metrics(cluster, name):
    host, port = cluster.addresses["gateway"].rsplit(":", 1)
    text = urllib.request.urlopen(f"http://{host}:{int(port) + 1}/metrics", timeout=10).read().decode()
    return next(
        float(line.split()[1]) for line in text.splitlines() if line.startswith(f"sitelog_gateway_{name} ")
    )


def run_pipeline(address, request_bytes, start_barrier, results):
    """Does what redis.client.Pipeline.execute does, but counts the replies instead of parsing them."""
    host, port = address.rsplit(":", 1)
    connection = redis.Connection(host=host, port=int(port))
    try:
        connection.connect()
        start_barrier.wait()
        connection.send_packed_command([request_bytes])
        results["sent"].append(1)
        tail = b""
        while not tail.endswith(b"+PONG\r\n"):
            chunk = connection._sock.recv(1 << 20)
            if not chunk:
                raise ConnectionError("connection closed")
            tail = (tail + chunk)[-16:]
            results["progress_time"] = time.monotonic()
        results["finished"].append(1)
    except (redis.RedisError, OSError) as error:
        results["failed"].append(repr(error))


def run_scenario(cluster, options):
    cluster.start_cluster()
    cluster.wait_until_healthy()
    require_condition(
        isinstance(cluster.try_command("gateway", "ACCOUNT.CREATE", ACCOUNT_ID, timeout=15), bytes),
        "ACCOUNT.CREATE failed",
    )
    name = cluster.get_status()["primary"] if options.control else "gateway"
    packer = redis.Connection()
    request_bytes = b"".join(packer.pack_command("ACCOUNT.GET", ACCOUNT_ID)) * READ_COUNT + b"PING\r\n"
    results = {"sent": [], "finished": [], "failed": [], "progress_time": time.monotonic()}
    start_barrier = threading.Barrier(CLIENT_COUNT)
    start_time = time.monotonic()
    for _ in range(CLIENT_COUNT):
        threading.Thread(
            target=run_pipeline,
            args=(cluster.addresses[name], request_bytes, start_barrier, results),
            daemon=True,
        ).start()
    command_count = 0
    while len(results["finished"]) + len(results["failed"]) < CLIENT_COUNT:
        time.sleep(1)
        if not options.control and (count := read_metrics(cluster, "commands_total")) != command_count:
            command_count, results["progress_time"] = count, time.monotonic()
        require_condition(
            time.monotonic() - start_time < 160, "the pipelines still made progress after 160 s"
        )
        if time.monotonic() - results["progress_time"] > STALL_SECONDS:
            blocked_count = CLIENT_COUNT - len(results["finished"]) - len(results["failed"])
            return (
                True,
                (
                    f"{blocked_count} of {CLIENT_COUNT} pipelines on {name} had no reply, error or progress"
                    f" for {STALL_SECONDS} s; request_bytes={read_metrics(cluster, 'request_bytes'):.0f},"
                    f" cluster_writable={cluster.get_status()['writable']}"
                ),
            )
    return (
        False,
        (
            f"{len(results['finished'])} pipelines on {name} finished and {len(results['failed'])} failed "
            f"within {time.monotonic() - start_time:.0f} s"
        ),
    )


run_script(__doc__, run_scenario)

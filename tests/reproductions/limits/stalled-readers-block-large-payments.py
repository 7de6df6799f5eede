"""Clients send a pipeline of GET commands to the primary, one client after another, and then stop reading, as
a hung process does.

Other clients then retry a transfer with a payload of 100 KB, a settlement batch of 200 legs and a LOG.READ
for 40 s on an otherwise idle cluster. The control's readers stall in the same way, but have sent only 1,000
commands each.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from ..support.cluster import Connection, ErrorReply, encode_command, require_condition, run_script

READER_COUNT = 80
OBSERVATION_SECONDS = 40


def open_stalled_reader(address, request):
    host, port = address.rsplit(":", 1)
    reader = socket.socket()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    reader.settimeout(2)
    reader.connect((host, int(port)))
    try:
        reader.sendall(request)
    except OSError:
        pass  # The node may stop reading or close this connection.
    return reader


def retry_command(address, command):
    """Returns the first reply that is no error, or the last error after OBSERVATION_SECONDS."""
    deadline = time.monotonic() + OBSERVATION_SECONDS
    with Connection(address, timeout=45) as connection:
        while (
            isinstance(reply := connection.run_command(*command), ErrorReply) and time.monotonic() < deadline
        ):
            time.sleep(0.2)
    return reply


def run_scenario(cluster, options):
    cluster.start_cluster(settings=["timeouts.silence_timeout=5s", "replication.replace_slow_primary=false"])
    cluster.wait_until_healthy()
    cluster.create_accounts()
    accounts = [f"bank{index}" for index in range(200)]
    with cluster.open_connection("main1") as connection:
        replies = connection.run_pipeline(
            [("SET", "key", "v" * 1000), *(("ACCOUNT.CREATE", account) for account in accounts)]
        )
    require_condition(not any(isinstance(reply, ErrorReply) for reply in replies), "the set-up writes failed")
    request = encode_command(["GET", "key"]) * (1000 if options.control else 5000)
    readers = []
    for _ in range(READER_COUNT):
        readers.append(open_stalled_reader(cluster.addresses["main1"], request))
        time.sleep(0.1)
    time.sleep(1)

    batch = ["TRANSFER.BATCH", "settlement", *(part for account in accounts for part in ("a", account, 1))]
    attempts = {
        "TRANSFER on main1": ("main1", ["TRANSFER", "payment", "a", "b", 1, "p" * 100_000]),
        "TRANSFER.BATCH on the gateway": ("gateway", batch),
        "LOG.READ on the gateway": ("gateway", ["LOG.READ", "0-0", "COUNT", 1]),
    }
    with ThreadPoolExecutor(len(attempts)) as pool:
        replies = list(
            pool.map(
                lambda attempt: retry_command(cluster.addresses[attempt[0]], attempt[1]), attempts.values()
            )
        )
    for reader in readers:
        reader.close()
    require_condition(len(cluster.get_history()) == 1, "a failover happened")
    errors = {name: reply for name, reply in zip(attempts, replies) if isinstance(reply, ErrorReply)}
    if errors:
        return (
            True,
            f"refused for at least {OBSERVATION_SECONDS} s beside {READER_COUNT} stalled readers: {errors}",
        )
    return False, f"all three commands succeeded beside {READER_COUNT} stalled readers"


run_script(__doc__, run_scenario)

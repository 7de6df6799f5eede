"""Four clients send batches of 500 legs faster than the stores can be written. Every node has the same slow
disk.

An overload and slow disks everywhere must not move the primary. The control has the same disks, and a load
that the stores can take.
"""

import multiprocessing
import os
import threading
import time

from ..support.cluster import Connection, ErrorReply, require_condition, run_script

ACCOUNT_COUNT = 1000
LEG_COUNT = 500
PIPELINE_DEPTH = 8
WRITER_COUNT = 4
DISK_DELAY_MS = 18
LOAD_SECONDS = 120


def send_batches(address, pause_seconds):
    arguments = [
        argument
        for index in range(LEG_COUNT)
        for argument in (b"h%d" % index, b"h%d" % (index + LEG_COUNT), b"1")
    ]
    encoded_legs = b"".join(b"$%d\r\n%b\r\n" % (len(argument), argument) for argument in arguments)
    while True:
        try:
            with Connection(address, timeout=60) as connection:
                while True:
                    connection.socket.sendall(
                        b"".join(
                            b"*%d\r\n$14\r\nTRANSFER.BATCH\r\n$32\r\n%b\r\n%b"
                            % (2 + len(arguments), os.urandom(16).hex().encode(), encoded_legs)
                            for _ in range(PIPELINE_DEPTH)
                        )
                    )
                    for _ in range(PIPELINE_DEPTH):
                        connection.read_reply()
                    time.sleep(pause_seconds)
        except OSError:
            time.sleep(0.2)


def record_payment_waits(address, waits):
    try:
        with Connection(address, timeout=60) as connection:
            while True:
                start_time = time.monotonic()
                connection.run_command("TRANSFER", f"payment{len(waits)}", "a", "b", 1)
                waits.append(time.monotonic() - start_time)
                time.sleep(0.05)
    except OSError:
        pass  # The cluster has been stopped.


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--slow-disks",
        settings=[
            "storage.memory_bytes=1GiB",
            "storage.segment_bytes=64MiB",
            "timeouts.silence_timeout=5s",
            "replication.replace_slow_primary=false",
        ],
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    with cluster.open_connection("main1") as connection:
        replies = connection.run_pipeline(
            [("ACCOUNT.CREATE", f"h{index}", "BALANCE", 10**9, "HISTORY") for index in range(ACCOUNT_COUNT)]
        )
    require_condition(not any(isinstance(reply, ErrorReply) for reply in replies), "ACCOUNT.CREATE failed")
    cluster.run_cluster_command("disk", "nodes", "--delay-ms", DISK_DELAY_MS)
    address, waits, refusals = cluster.addresses["gateway"], [0], set()
    writers = [
        multiprocessing.Process(target=send_batches, args=(address, 2 if options.control else 0), daemon=True)
        for _ in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    threading.Thread(target=record_payment_waits, args=(address, waits), daemon=True).start()
    start_time = time.monotonic()
    while time.monotonic() < start_time + LOAD_SECONDS and (status := cluster.get_status())["primary"] in (
        "main1",
        None,
    ):
        if not status["writable"]:
            refusals.add(status["reason"])
        time.sleep(1)
    elapsed_seconds = time.monotonic() - start_time
    time.sleep(2)
    for writer in writers:
        writer.kill()
    causes = [epoch["cause"] for epoch in cluster.get_history()[1:]]
    cluster.run_cluster_command("disk", "nodes", "--heal")
    return (
        bool(causes),
        (
            f"failovers={causes} in {elapsed_seconds:.0f} s; a single payment waited up to"
            f" {max(waits):.1f} s; refusals={sorted(refusals)}"
        ),
    )


run_script(__doc__, run_scenario)

"""16 connections without pipelining send 3,500 payments a second, beside 24 connections that send large
batches.

The primary spaces the batches, so the payments keep their rate. Then both remote standbys pause once, for 1.5
s. The payments must return to their rate afterwards. The control leaves the pause out.
"""

import json
import multiprocessing
import os
import statistics
import subprocess
import time

from ..support.cluster import Connection, ErrorReply, require_condition, run_script, wait_until

PAYMENT_RATE = 3500
BULK_CONNECTION_COUNT = 24
ACCOUNT_COUNT = 1000
LEG_COUNT = 7500
MIN_PROTECTED_RATE = 2000
PAUSE_SECOND = 8
LOAD_SECONDS = 26


def send_batches(address):
    arguments = [
        argument
        for index in range(LEG_COUNT)
        for argument in (b"h%d" % (index % ACCOUNT_COUNT), b"h%d" % ((index + 1) % ACCOUNT_COUNT), b"1")
    ]
    encoded_legs = b"".join(b"$%d\r\n%b\r\n" % (len(argument), argument) for argument in arguments)
    with Connection(address, timeout=60) as connection:
        while True:
            connection.socket.sendall(
                b"*%d\r\n$14\r\nTRANSFER.BATCH\r\n$32\r\n%b\r\n%b"
                % (2 + len(arguments), os.urandom(16).hex().encode(), encoded_legs)
            )
            connection.read_reply()


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--rtt-ms",
        1,
        settings=[
            "storage.memory_bytes=1GiB",
            "storage.segment_bytes=64MiB",
            "storage.min_log_bytes=128MiB",
            "timeouts.silence_timeout=5s",
            "replication.replace_slow_primary=false",
        ],
    )
    cluster.wait_until_healthy()
    address = cluster.addresses["gateway"]
    with Connection(address) as connection:
        replies = connection.run_pipeline(
            [("ACCOUNT.CREATE", f"h{index}", "BALANCE", 10**9, "HISTORY") for index in range(ACCOUNT_COUNT)]
        )
    require_condition(not any(isinstance(reply, ErrorReply) for reply in replies), "ACCOUNT.CREATE failed")
    command = [
        cluster.binary,
        "bench",
        "--config",
        cluster.config_path,
        "--json",
        "--quiet",
        "--allow-real-accounts",
        "--gateway",
        address,
        "--account-prefix",
        "payer",
        "--rate",
        PAYMENT_RATE,
        "--connections",
        16,
        "--max-in-flight",
        1,
        "--seconds",
        LOAD_SECONDS,
        "--drain-seconds",
        2,
    ]
    load = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
    writers = [
        multiprocessing.Process(target=send_batches, args=(address,), daemon=True)
        for _ in range(BULK_CONNECTION_COUNT)
    ]
    try:
        require_condition(
            wait_until(
                lambda: isinstance(cluster.try_command("gateway", "ACCOUNT.GET", "payer:999"), list), 20
            ),
            "no load",
        )
        start_time = time.monotonic()
        time.sleep(2)
        for writer in writers:
            writer.start()
        time.sleep(start_time + PAUSE_SECOND - time.monotonic())
        if not options.control:
            cluster.run_cluster_command("pause", "dr1", "dr2", "--for-ms", 1500)
        time.sleep(start_time + LOAD_SECONDS - time.monotonic())
        for writer in writers:
            writer.kill()
        report = json.loads(load.communicate(timeout=90)[0])
    finally:
        load.kill()
    counts = [interval["confirmed_count"] for interval in report["timeline"]]
    rate_before, rate_after = statistics.mean(counts[3:PAUSE_SECOND - 1]), statistics.mean(
        counts[LOAD_SECONDS - 11:LOAD_SECONDS - 1]
    )
    require_condition(rate_before > MIN_PROTECTED_RATE, f"rate_before={rate_before}: {counts}")
    return (
        rate_after < rate_before / 4,
        (
            f"payments a second: {rate_before:.0f} before second {PAUSE_SECOND}, and {rate_after:.0f} from 7"
            f" to 17 s after it; epoch_count={len(cluster.get_history())} counts={counts[:LOAD_SECONDS]}"
        ),
    )


run_script(__doc__, run_scenario)

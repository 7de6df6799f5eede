"""Clients reserve 40,000 payments a second with a deadline of 20 s, and their counterparty settles none.

Another client repeatedly reserves on an account of its own, and measures for how long after its deadline that
reservation stays open. The control makes 4,000 reservations a second.
"""

import multiprocessing
import os
import time

from ..support.cluster import Connection, ErrorReply, convert_map, require_condition, run_script

WRITER_COUNT = 4
DEADLINE_SECONDS = 20
LOAD_SECONDS = 70
STEPS_PER_SECOND = 10
MAX_DELAY_SECONDS = 5  # The manual promises 1.5 s.
ACCOUNT_COUNT = 100_000


def send_reservations(address, rate, confirmed_count):
    step_size = rate // STEPS_PER_SECOND
    with Connection(address, timeout=40) as connection:
        start_time = time.time()
        for step in range(LOAD_SECONDS * STEPS_PER_SECOND):
            time.sleep(max(0, start_time + step / STEPS_PER_SECOND - time.time()))
            deadline_ms = int((time.time() + DEADLINE_SECONDS) * 1000)
            connection.socket.sendall(
                b"".join(
                    b"TRANSFER.RESERVE %b c%d b 1 DEADLINE %d\r\n"
                    % (
                        os.urandom(16).hex().encode(),
                        int.from_bytes(os.urandom(3), "big") % ACCOUNT_COUNT,
                        deadline_ms,
                    )
                    for _ in range(step_size)
                )
            )
            success_count = sum(isinstance(connection.read_reply(), bytes) for _ in range(step_size))
            with confirmed_count.get_lock():
                confirmed_count.value += success_count


def measure_expiry_delay(connection, reservation_id, max_seconds):
    deadline = time.time() + 0.5
    reply = connection.run_command(
        "TRANSFER.RESERVE", reservation_id, "a", "b", 1, "DEADLINE", int(deadline * 1000)
    )
    if isinstance(reply, ErrorReply):
        return 0
    while (
        convert_map(connection.run_command("RESERVATION.GET", reservation_id))["state"] == b"open"
        and time.time() < deadline + max_seconds
    ):
        time.sleep(0.05)
    return time.time() - deadline


def run_scenario(cluster, options):
    cluster.start_cluster(
        settings=[
            "storage.memory_bytes=1GiB",
            "timeouts.silence_timeout=5s",
            "replication.replace_slow_primary=false",
        ]
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    address, rate = cluster.addresses["gateway"], 4000 if options.control else 40000
    with Connection(address, timeout=40) as connection:
        for start in range(0, ACCOUNT_COUNT, 2000):
            connection.run_pipeline(
                [("ACCOUNT.CREATE", f"c{index}", "BALANCE", 10**9) for index in range(start, start + 2000)]
            )
        confirmed_count = multiprocessing.Value("q", 0)
        writers = [
            multiprocessing.Process(
                target=send_reservations, args=(address, rate // WRITER_COUNT, confirmed_count), daemon=True
            )
            for _ in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        delays, end_time = [], time.time() + LOAD_SECONDS
        while time.time() < end_time:
            delays.append(round(measure_expiry_delay(connection, f"probe{len(delays)}", 30), 1))
        for writer in writers:
            writer.kill()
    confirmed_rate = confirmed_count.value // LOAD_SECONDS
    require_condition(
        max(delays) > MAX_DELAY_SECONDS or confirmed_rate > 0.8 * rate,
        f"confirmed_rate={confirmed_rate} is below rate={rate}",
    )
    return (
        max(delays) > MAX_DELAY_SECONDS,
        (
            f"at {confirmed_rate} reservations/s, the longest expiry delay was {max(delays)} s; the last"
            f" delays: {delays[-10:]}"
        ),
    )


run_script(__doc__, run_scenario)

"""One client sends legal large transactions, one at a time, to a healthy cluster with default settings.

Each transaction is a MULTI of 12 TRANSFER.BATCH commands of 7,500 legs between accounts with HISTORY. No
fault is injected, so the epoch must not change. The control sends the same batches without MULTI and EXEC.
"""

import time

from ..support.cluster import Connection, ErrorReply, encode_command, require_condition, run_script

ACCOUNT_COUNT = 1000
LEG_COUNT = 7500
BATCH_COUNT = 12
TRANSACTION_COUNT = 30
TRANSACTION_INTERVAL_SECONDS = 0.5


def encode_legs():
    arguments = [
        argument
        for index in range(LEG_COUNT)
        for argument in (b"h%d" % (index % ACCOUNT_COUNT), b"h%d" % ((index + 1) % ACCOUNT_COUNT), b"1")
    ]
    return b"".join(b"$%d\r\n%b\r\n" % (len(argument), argument) for argument in arguments)


def encode_batch(batch_id, encoded_legs):
    return b"*%d\r\n$14\r\nTRANSFER.BATCH\r\n$%d\r\n%b\r\n%b" % (
        2 + 3 * LEG_COUNT,
        len(batch_id),
        batch_id,
        encoded_legs,
    )


def run_scenario(cluster, options):
    cluster.start_cluster(settings=["storage.memory_bytes=1GiB"])
    cluster.wait_until_healthy()
    encoded_legs = encode_legs()
    confirmed_count = 0
    with Connection(cluster.addresses["gateway"], timeout=40) as connection:
        replies = connection.run_pipeline(
            [("ACCOUNT.CREATE", f"h{index}", "BALANCE", 10**9, "HISTORY") for index in range(ACCOUNT_COUNT)]
        )
        require_condition(all(isinstance(reply, bytes) for reply in replies), "ACCOUNT.CREATE failed")
        first_epoch_count = len(cluster.get_history())
        for index in range(TRANSACTION_COUNT):
            start_time = time.monotonic()
            requests = [
                encode_batch(b"batch-%d-%d" % (index, number), encoded_legs) for number in range(BATCH_COUNT)
            ]
            if not options.control:
                requests = [encode_command(["MULTI"]), *requests, encode_command(["EXEC"])]
            connection.socket.sendall(b"".join(requests))
            replies = [connection.read_reply() for _ in requests]
            confirmed_count += not any(isinstance(reply, ErrorReply) for reply in replies)
            time.sleep(max(0, start_time + TRANSACTION_INTERVAL_SECONDS - time.monotonic()))
    causes = [epoch["cause"] for epoch in cluster.get_history()[first_epoch_count:]]
    return (
        bool(causes),
        f"{len(causes)} failovers without a fault, confirmed_count={confirmed_count}: {causes}",
    )


run_script(__doc__, run_scenario)

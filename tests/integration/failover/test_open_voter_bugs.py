"""Open bugs in what the primary and the monitors know about the standbys. Each has a file in journal/."""

import time

from ..support.cluster import DR_NODES
from ..support.known_bugs import expect_known_bug
from ..support.load import read_available_reply
from ..support.polling import wait_until

# A crash is noticed at once, and a restarted standby asks for admission after 1 s.
OBSERVATION_SECONDS = 4


def test_restarted_witnesses_end_a_freeze_without_a_monitor(cluster, load):
    cluster.kill_processes("monitors")
    log_length = len(cluster.read_log("main1"))
    cluster.pause_processes(*DR_NODES)
    wait_until(lambda: "witnesses=main2,main3,main4" in cluster.read_log("main1")[log_length:],
               "the primary has frozen with every standby of main as a witness")
    for name in ("main3", "main4"):
        cluster.kill_processes(name)
        cluster.start_processes(name)
    cluster.resume_processes(*DR_NODES)

    def is_freeze_resolved_or_stalled():
        with cluster.open_connection("main1") as connection:
            connection.send_command("SET", "probe", 1)
            reply = read_available_reply(connection, timeout=1)
        return reply == b"OK" or "only a new epoch or main3, main4" in str(reply)

    wait_until(is_freeze_resolved_or_stalled, "a write is confirmed, or the refusal names main3 and main4")
    start_time = time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    confirmation_count = load.count_confirmations(start_time)
    with expect_known_bug("restarted-witnesses-cannot-end-freeze"):
        assert confirmation_count > 0

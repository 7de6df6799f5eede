"""60 reports each start an ACCOUNT.SCAN while payments run, and ask for their second page 8 s after the last
has started.

A node keeps 64 scans, each for 60 s without use, so every first page and every second page must be served.
The control opens the same scans on the same accounts after the payments have ended.
"""

import subprocess
import time

from ..support.cluster import ErrorReply, require_condition, run_script, wait_until

ACCOUNT_COUNT = 1_000_000
SCAN_COUNT = 60
SCAN_INTERVAL_SECONDS = 0.4
IDLE_SECONDS = 8


def run_scenario(cluster, options):
    cluster.start_cluster(
        settings=[
            "storage.memory_bytes=2GiB",
            "timeouts.silence_timeout=5s",
            "replication.replace_slow_primary=false",
        ]
    )
    cluster.wait_until_healthy()
    command = [
        cluster.binary,
        "bench",
        "--config",
        cluster.config_path,
        "--quiet",
        "--accounts",
        ACCOUNT_COUNT,
        "--account-prefix",
        "customer",
        "--skew",
        "uniform",
        "--payload-bytes",
        0,
        "--rate",
        40000,
        "--seconds",
        1 if options.control else 60,
    ]
    load = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        last_account = f"customer:{ACCOUNT_COUNT - 1}"
        require_condition(
            wait_until(
                lambda: isinstance(cluster.try_command("main1", "ACCOUNT.GET", last_account), list), 90
            ),
            "no accounts",
        )
        if options.control:
            load.wait(60)
        time.sleep(3)
        with cluster.open_connection("main1", 30) as connection:
            start_time = time.monotonic()
            first_pages = []
            for _ in range(SCAN_COUNT):
                first_pages.append(connection.run_command("ACCOUNT.SCAN", 0, "COUNT", 10))
                time.sleep(SCAN_INTERVAL_SECONDS)
            time.sleep(IDLE_SECONDS)
            second_pages = [
                connection.run_command("ACCOUNT.SCAN", page[0], "COUNT", 10)
                for page in first_pages
                if isinstance(page, list)
            ]
            elapsed_seconds = time.monotonic() - start_time
        require_condition(
            elapsed_seconds < 55,
            f"the scans took {elapsed_seconds:.0f} s, so a cursor may have expired by its timeout",
        )
        require_condition(len(cluster.get_history()) == 1, "a failover happened")
    finally:
        load.kill()
        load.wait()
    refusals = [page for page in first_pages if isinstance(page, ErrorReply)]
    expiries = [page for page in second_pages if isinstance(page, ErrorReply)]
    return (
        bool(refusals or expiries),
        (
            f"of {SCAN_COUNT} scans within {elapsed_seconds:.0f} s, {len(refusals)} were refused"
            f" {refusals[:1]} and {len(expiries)} lost their cursor {expiries[:1]}"
        ),
    )


run_script(__doc__, run_scenario)

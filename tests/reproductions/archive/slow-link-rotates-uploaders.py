"""Behind a link of 50 Mbit/s, a location with a backlog hardly advances, because each uploader is replaced
after 20 s.

dr's server is down while 230 MB are written. It returns behind the slow link, on an idle cluster. The link
could carry the backlog and its read-back in 75 s. The control has the same link, and a backlog of 40 MB.
Needs root, for a private network namespace.
"""

import subprocess
import time

from ..support.archive import (
    SITES,
    get_archive_status,
    get_last_lsn,
    get_primary,
    wait_until_archived,
    write_transfers,
)
from ..support.cluster import STABLE_SETTINGS, run_script
from ..support.namespaces import enter_private_namespaces, run_system_command
from ..support.s3_mock import RequestHandler, S3Mock, add_s3_archive

OBSERVATION_SECONDS = 130


def handle_expect_100(handler):
    """Refuses the PUT of an existing object before its body is sent, which is the cheapest reply."""
    if (
        handler.headers.get("If-None-Match")
        and handler.path.partition("/bucket/")[2] in handler.server.objects
    ):
        handler.close_connection = True
        handler.send_reply(412)
        return False
    return super(RequestHandler, handler).handle_expect_100()


def limit_bandwidth(port, megabits_per_second):
    """Limits each direction of the traffic of `port` on loopback."""
    run_system_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    for class_id, field in (("1:1", "dport"), ("1:2", "sport")):
        run_system_command(
            "tc",
            "class",
            "add",
            "dev",
            "lo",
            "parent",
            "1:",
            "classid",
            class_id,
            "htb",
            "rate",
            f"{megabits_per_second}mbit",
        )
        run_system_command(
            "tc",
            "filter",
            "add",
            "dev",
            "lo",
            "parent",
            "1:",
            "protocol",
            "ip",
            "u32",
            "match",
            "ip",
            field,
            port,
            "0xffff",
            "flowid",
            class_id,
        )


def get_dr_entry(cluster):
    return next(
        (entry for entry in get_archive_status(cluster).get("archives", []) if entry["site"] == "dr"), {}
    )


def run_scenario(cluster, options):
    RequestHandler.handle_expect_100 = handle_expect_100
    buckets = {site: S3Mock(options.base_port + 90 + index) for index, site in enumerate(SITES)}
    cluster.start_cluster("--sites", "main=2,dr=2", "--no-gateway", settings=STABLE_SETTINGS)
    add_s3_archive(cluster, {site: bucket.url for site, bucket in buckets.items()})
    cluster.create_accounts(get_primary(cluster))
    wait_until_archived(cluster, get_last_lsn(write_transfers(cluster, "first", 1)))
    buckets["dr"].hook = lambda method, key: 403
    lsn = get_last_lsn(
        write_transfers(
            cluster, "backlog", options.backlog_count or (400 if options.control else 2300), 100_000
        )
    )
    wait_until_archived(cluster, lsn, ["main"])
    first_lsn = get_dr_entry(cluster)["end_lsn"]
    limit_bandwidth(options.base_port + 91, options.megabits_per_second)
    buckets["dr"].hook = lambda method, key: None

    start_time, uploaders, end_lsn = time.monotonic(), [], first_lsn
    while end_lsn < lsn and time.monotonic() - start_time < OBSERVATION_SECONDS:
        if entry := get_dr_entry(cluster):
            end_lsn = entry["end_lsn"]
            uploaders += [entry["uploader"]] * (uploaders[-1:] != [entry["uploader"]])
        time.sleep(1)
    sent_bytes = [
        int(line.split()[1])
        for line in subprocess.run(
            ["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True
        ).stdout.splitlines()
        if line.startswith(" Sent")
    ]
    return (
        end_lsn - first_lsn < (lsn - first_lsn) // 2,
        (
            f"after {time.monotonic() - start_time:.0f} s, dr's end has advanced by"
            f" {(end_lsn - first_lsn) / 1e6:.0f} of {(lsn - first_lsn) / 1e6:.0f} MB; the link carried"
            f" {[count // 10**6 for count in sent_bytes]} MB; uploaders={uploaders};"
            f" problems={get_archive_status(cluster).get('problems')}"
        ),
    )


def add_arguments(parser):
    parser.add_argument("--megabits-per-second", type=int, default=50)
    parser.add_argument("--backlog-count", type=int, help="transfers of 100 KB")


enter_private_namespaces()
run_system_command("ip", "link", "set", "lo", "mtu", 9000)
run_script(__doc__, run_scenario, add_arguments)

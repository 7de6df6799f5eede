"""An S3 endpoint's name has two addresses, and the first one drops packets. The client never tries the second
one.

The control's first address refuses connections. Needs root, for a private /etc/hosts and a private network
namespace.
"""

import pathlib
import subprocess
import time

from ..support.archive import (
    SHORT_LOG_SETTINGS,
    SMALL_TOPOLOGY,
    get_archive_status,
    get_last_lsn,
    get_primary,
    has_archived,
    list_unreadable_payloads,
    restart_cluster,
    wait_until_archived,
    wait_until_trimmed,
    write_transfers,
)
from ..support.cluster import run_script, wait_until
from ..support.namespaces import enter_private_namespaces, run_system_command
from ..support.s3_mock import S3Mock, add_s3_archive

HOST_NAME = "s3.test"
OBSERVATION_SECONDS = 60


def run_scenario(cluster, options):
    for name, text in {
        "hosts": f"127.0.0.1 localhost\n127.0.0.2 {HOST_NAME}\n127.0.0.3 {HOST_NAME}\n",
        "host.conf": "multi on\n",
        "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
    }.items():
        path = pathlib.Path(options.directory) / name
        path.write_text(text)
        run_system_command("mount", "--bind", path, "/etc/" + name)
    addresses = subprocess.run(["getent", "ahostsv4", HOST_NAME], capture_output=True, text=True).stdout
    addresses = list(dict.fromkeys(line.split()[0] for line in addresses.splitlines())) or [
        "127.0.0.2",
        "127.0.0.3",
    ]
    port = options.base_port + 91
    main_bucket, dr_servers = S3Mock(options.base_port + 90), [S3Mock(port, address) for address in addresses]
    dr_servers[1].objects = dr_servers[0].objects
    cluster.start_cluster(*SMALL_TOPOLOGY, settings=SHORT_LOG_SETTINGS)
    add_s3_archive(
        cluster, {"main": main_bucket.url, "dr": f"s3://bucket?endpoint=http://{HOST_NAME}:{port}"}
    )
    cluster.create_accounts(get_primary(cluster))
    positions = write_transfers(cluster, "old", 4)
    wait_until_archived(cluster, get_last_lsn(write_transfers(cluster, "new", 256)))
    wait_until_trimmed(cluster, get_last_lsn(positions) - 1)
    restart_cluster(cluster)

    action = "reject with tcp reset" if options.control else "drop"
    run_system_command(
        "nft",
        (
            "add table ip fault; add chain ip fault input { type filter hook input priority 0; }; "
            f"add rule ip fault input ip daddr {addresses[0]} tcp dport {port} {action}"
        ),
    )
    lsn = get_last_lsn(write_transfers(cluster, "last", 4))
    start_time = time.monotonic()
    is_archived = wait_until(lambda: has_archived(cluster, lsn), OBSERVATION_SECONDS, 0.5)
    elapsed_seconds = time.monotonic() - start_time
    problems = get_archive_status(cluster).get("problems")
    main_bucket.hook = lambda method, key: 403
    primary = get_primary(cluster)
    is_readable = wait_until(lambda: not list_unreadable_payloads(cluster, primary, ["old-0"]), 30, 0.5)
    return (
        not (is_archived and is_readable),
        (
            f"with {addresses[1]} healthy, dr's location has the last write after {elapsed_seconds:.0f} s:"
            f" {bool(is_archived)}; a trimmed payload is readable from it within 30 s: {bool(is_readable)};"
            f" problems={problems}"
        ),
    )


enter_private_namespaces()
run_script(__doc__, run_scenario)

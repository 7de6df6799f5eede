"""A node that started while lookups of its S3 endpoint hang waits for each lookup, instead of turning to the
other location after 2 s.

The endpoint of `main` is `localhost`, whose lookups take 20 s and then fail, as with two silent name servers.
The endpoint of `dr` is an address. The control starts the same fault after the node has resolved the name
once.
"""

import os
import pathlib
import subprocess
import time

from ..support.archive import (
    SHORT_LOG_SETTINGS,
    SITES,
    get_last_lsn,
    get_lsn,
    get_primary,
    make_payload,
    stop_nodes,
    wait_until_archived,
    wait_until_trimmed,
    write_transfers,
)
from ..support.cluster import convert_map, require_condition, run_script, wait_until
from ..support.s3_mock import S3Mock, add_s3_archive

RESOLVER_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
  __typeof__(getaddrinfo) *next = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!host || strcmp(host, "localhost") != 0) return next(host, service, hints, result);
  if (access(getenv("RESOLVER_FAULT_PATH"), F_OK) != 0) return next("127.0.0.1", service, hints, result);
  sleep(20);
  return EAI_AGAIN;
}
"""


def run_scenario(cluster, options):
    directory = pathlib.Path(options.directory).absolute()
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", directory / "resolver.so", "-ldl"],
        input=RESOLVER_SOURCE.encode(),
        check=True,
    )
    fault_path = directory / "resolver-fault"
    servers = {site: S3Mock(options.base_port + 240 + index) for index, site in enumerate(SITES)}
    cluster.start_cluster("--sites", "main=3,dr=1", "--no-gateway", settings=SHORT_LOG_SETTINGS)
    add_s3_archive(
        cluster, {"main": servers["main"].url.replace("127.0.0.1", "localhost"), "dr": servers["dr"].url}
    )
    cluster.create_accounts(get_primary(cluster))
    positions = write_transfers(cluster, "old", 200)
    wait_until_archived(cluster, get_last_lsn(positions))
    stop_nodes(cluster)
    cluster.run_cluster_command("up")
    wait_until_trimmed(cluster, get_lsn(positions["old-100"]))
    name = next(item for item in ("main3", "main2") if item != get_primary(cluster))
    cluster.run_cluster_command("terminate", name)
    if not options.control:
        fault_path.touch()
    subprocess.run(
        [cluster.binary, "cluster", "start", "--dir", cluster.directory, name],
        check=True,
        capture_output=True,
        env=os.environ
        | {"LD_PRELOAD": str(directory / "resolver.so"), "RESOLVER_FAULT_PATH": str(fault_path)},
    )
    require_condition(
        wait_until(
            lambda: isinstance(
                cluster.try_command(name, "AFTER", positions["old-0"], "ACCOUNT.GET", "a"), list
            ),
            20,
        ),
        f"{name} served no read",
    )
    time.sleep(1)
    fault_path.touch()
    time.sleep(6 if options.control else 0)  # The node repeats a lookup after 5 s.
    start_time = time.monotonic()
    reply = cluster.try_command(name, "TRANSFER.GET", "old-50", timeout=60)
    read_seconds = time.monotonic() - start_time
    outcome = (
        "the payload"
        if isinstance(reply, list) and convert_map(reply)["payload"] == make_payload("old-50")
        else repr(reply)[:200]
    )
    time.sleep(2)
    start_time = time.monotonic()
    cluster.run_cluster_command("terminate", name)
    return (
        read_seconds > 6,
        (
            f"{name} returned {outcome} after {read_seconds:.1f} s, and exited"
            f" {time.monotonic() - start_time:.1f} s after SIGTERM"
        ),
    )


run_script(__doc__, run_scenario)

"""Faults of the archive's locations, and of the nodes that upload and trim. They need Layout.has_archive."""

import asyncio
import json
import threading
import time
from collections.abc import Iterable

from ..command_line import Status
from .empty_site_scenarios import return_empty_site
from .injector import WRITE_TIMEOUT_SECONDS, Injector
from .object_server import OUTAGES
from .old_transfers import read_transfer, write_transfers
from .reboot_scenarios import promote_last_survivor
from .rules import NODES, get_site_nodes

SITES = ["main", "dr"]
BATCH_TRANSFER_COUNT = 32
FIRST_BATCH_COUNT = 8
SAMPLE_SIZE = 4
READ_TIMEOUT_SECONDS = 30
TRIM_TIMEOUT_SECONDS = 90
# A node flushes its store within 20 s if that lets it trim.
TRIM_OPPORTUNITY_SECONDS = 25
OBJECT_DAMAGES = ["lose", "truncate", "alter"]


def find_end_lsn(injector: Injector, site: str, status: Status) -> int:
    """Returns the end of the current branch's last object in that site."""
    return max(injector.cluster.object_servers[site].list_log_objects(status["archive"]["branch"]), default=0)


def write_batches(injector: Injector, batch_count: int) -> None:
    cluster = injector.cluster
    for _ in range(batch_count):
        ids = [f"old:{len(cluster.old_transfers) + index}" for index in range(BATCH_TRANSFER_COUNT)]
        cluster.old_transfers += write_transfers(cluster.get_gateway_address(), cluster.get_security(), ids,
                                                 WRITE_TIMEOUT_SECONDS)


def has_archive_report(status: Status) -> bool:
    return bool(status["primary"] and (status.get("archive") or {}).get("branch"))


def get_status(injector: Injector) -> Status:
    """Returns a status that has the report of a primary."""
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        status = injector.cluster.command_line.get_status()
        if status is not None and has_archive_report(status):
            return status
        time.sleep(0.1)
    raise RuntimeError(f"`sitelog status` had no report on the archive for {WRITE_TIMEOUT_SECONDS} s")


def list_trimmed_indexes(injector: Injector) -> list[int]:
    """Returns the old transfers, except the first, that are in no node's contiguous log."""
    start_lsn = min(node["log_start_lsn"] or 0 for node in get_status(injector)["nodes"])
    return [index for index, transfer in enumerate(injector.cluster.old_transfers)
            if index > 0 and transfer.get_lsn() < start_lsn]


def prepare_old_transfers(injector: Injector) -> list[int]:
    """Returns the indexes of transfers that only the archives hold, and writes more for later scenarios."""
    write_batches(injector, 4 if injector.cluster.old_transfers else 2 * FIRST_BATCH_COUNT)
    lsn = injector.cluster.old_transfers[FIRST_BATCH_COUNT * BATCH_TRANSFER_COUNT].get_lsn()
    injector.wait_for_status(
        lambda status: all((node["log_start_lsn"] or 0) > lsn for node in status["nodes"]),
        TRIM_TIMEOUT_SECONDS)
    indexes = list_trimmed_indexes(injector)
    if len(indexes) < FIRST_BATCH_COUNT * BATCH_TRANSFER_COUNT:
        raise RuntimeError(f"the log up to LSN {lsn} was not trimmed within {TRIM_TIMEOUT_SECONDS} s")
    return indexes


def read_back(injector: Injector, indexes: list[int], may_refuse: bool = False) -> None:
    """Reads a sample on each running node. A new sample is unlikely to be in the node's caches."""
    cluster = injector.cluster
    transfers = cluster.old_transfers
    reads = [(node, index) for node in get_status(injector)["nodes"] if not injector.is_faulted(node["name"])
             for index in injector.generator.sample(indexes, min(SAMPLE_SIZE, len(indexes)))]

    async def read_all() -> list[str]:
        return await asyncio.gather(*(
            read_transfer(node["client_address"], cluster.get_security(), transfers[index - 1],
                          transfers[index], READ_TIMEOUT_SECONDS, may_refuse) for node, index in reads))

    for (node, _), violation in zip(reads, asyncio.run(read_all())):
        injector.record_probe("archived_payload", not violation, f"on {node['name']}, {violation}")


def verify_archive(injector: Injector, *options: str) -> tuple[int, list[object]]:
    """Returns the exit code and the problems."""
    result = injector.cluster.command_line.run_with_config("archive", "verify", "--json", *options)
    problems = json.loads(result.stdout)["problems"] if result.stdout.strip() else [result.stderr]
    return result.returncode, problems


def expect_intact_archive(injector: Injector) -> None:
    """Both locations must reach the writes that are confirmed by now, and need no repair."""
    injector.restore_health()
    write_batches(injector, 1)
    lsn = injector.cluster.old_transfers[-1].get_lsn()

    def is_archived(status: Status) -> bool:
        return has_archive_report(status) and all(
            find_end_lsn(injector, site, status) >= lsn for site in SITES)

    injector.wait_for_status(is_archived, TRIM_TIMEOUT_SECONDS)
    status = get_status(injector)
    injector.record_probe("archive_progress", is_archived(status), f"LSN {lsn}; {status['archive']}")
    exit_code, problems = verify_archive(injector, "--dry-run")
    injector.record_probe("archive_verify", exit_code == 0 and not problems, str(problems))


def start_outage(injector: Injector, sites: Iterable[str]) -> None:
    for site in sites:
        injector.cluster.object_servers[site].outage = outage = injector.generator.choice(OUTAGES)
        injector.record_fault(f"outage of the archive of {site}: {outage}")


def finish_scenario(injector: Injector) -> None:
    expect_intact_archive(injector)
    read_back(injector, list(range(1, len(injector.cluster.old_transfers))))


def interrupt_one_archive(injector: Injector) -> None:
    """Writes and reads continue, and no node trims what that location lacks, also after a failover."""
    indexes = prepare_old_transfers(injector)
    site = injector.generator.choice(SITES)
    old_start_lsns = {node["name"]: node["log_start_lsn"] for node in get_status(injector)["nodes"]}
    start_outage(injector, [site])
    end_time = time.monotonic() + TRIM_OPPORTUNITY_SECONDS
    write_batches(injector, FIRST_BATCH_COUNT)
    if injector.generator.random() < 0.5:
        injector.kill_targets(primary := injector.primary)
        injector.expect_available()
        injector.revert_fault("start", primary)
    read_back(injector, indexes)
    injector.expect_available(hold_seconds=max(1, end_time - time.monotonic()))
    status = get_status(injector)
    end_lsn = find_end_lsn(injector, site, status)
    for node in status["nodes"]:
        name, start_lsn = node["name"], node["log_start_lsn"]
        injector.record_probe("archive_trim", start_lsn <= max(end_lsn, old_start_lsns[name]),
                              f"{name} starts at {start_lsn}, and the archive of {site} ends at {end_lsn}")
    finish_scenario(injector)


def interrupt_both_archives(injector: Injector) -> None:
    indexes = prepare_old_transfers(injector)
    start_outage(injector, SITES)
    read_back(injector, indexes, may_refuse=True)
    injector.expect_available(hold_seconds=3)
    finish_scenario(injector)


def slow_archives(injector: Injector) -> None:
    """A node gives a request up after 2 s without progress, so at most one location is slower than that."""
    indexes = prepare_old_transfers(injector)
    for site, max_seconds in zip(injector.generator.sample(SITES, 2), (0.3, 4)):
        seconds = injector.generator.uniform(0, max_seconds)
        injector.cluster.object_servers[site].delay_seconds = seconds
        injector.record_fault(f"delay the replies of the archive of {site} by {seconds:.2f} s")
    write_batches(injector, 2)
    read_back(injector, indexes)
    injector.expect_available(hold_seconds=3)
    finish_scenario(injector)


def damage_object(injector: Injector, site: str, name: str, damage: str) -> None:
    path = injector.cluster.object_servers[site].get_path(name)
    content = bytearray(path.read_bytes())
    if damage == "lose":
        path.unlink()
    elif damage == "truncate":
        path.write_bytes(content[:injector.generator.randrange(len(content))])
    else:
        # One byte of each block, or of the whole object.
        stride = injector.generator.choice([min(len(content), 64 << 10), len(content)])
        for offset in range(injector.generator.randrange(stride), len(content), stride):
            content[offset] ^= 1 << injector.generator.randrange(8)
        path.write_bytes(content)
    injector.record_fault(f"{damage} {name} in the archive of {site}")


def damage_archived_object(injector: Injector) -> None:
    """One intact copy serves every read and repairs the other. Without one, no read returns other bytes."""
    indexes = prepare_old_transfers(injector)
    servers, transfers = injector.cluster.object_servers, injector.cluster.old_transfers
    objects = sorted((int(name.rpartition("/")[2]), name) for name in servers["main"].list_names()
                     if "/log/" in name)
    lsn = transfers[injector.generator.choice(indexes)].get_lsn()
    end_lsn = min(end_lsn for end_lsn, _ in objects if end_lsn >= lsn)
    start_lsn = max((other_lsn for other_lsn, _ in objects if other_lsn < end_lsn), default=0)
    # Otherwise a node checks the object before it trims, and refills it before the command.
    write_batches(injector, 4)
    injector.wait_for_status(
        lambda status: all((node["log_start_lsn"] or 0) >= end_lsn for node in status["nodes"]),
        TRIM_TIMEOUT_SECONDS)
    # After a forced promotion, two branches can have an object with this log.
    names = [name for other_lsn, name in objects if other_lsn == end_lsn]
    indexes = [index for index in indexes if start_lsn < transfers[index].get_lsn() <= end_lsn]
    for damage in injector.generator.sample(OBJECT_DAMAGES, len(OBJECT_DAMAGES)):
        first_site, second_site = injector.generator.sample(SITES, 2)
        contents = {(site, name): servers[site].get_path(name).read_bytes()
                    for site in servers for name in names}
        for name in names:
            damage_object(injector, first_site, name, damage)
        read_back(injector, indexes)
        for name in names:
            damage_object(injector, second_site, name, injector.generator.choice(OBJECT_DAMAGES))
        read_back(injector, indexes, may_refuse=True)
        exit_code, problems = verify_archive(injector)
        injector.record_probe("archive_verify", exit_code == 1, f"no intact copy of {names}: {problems}")
        for name in names:
            servers[second_site].get_path(name).write_bytes(contents[second_site, name])
        exit_code, problems = verify_archive(injector)
        injector.record_probe("archive_verify", exit_code == 0 and bool(problems),
                              f"repair of {names}: {problems}")
        for name in names[:-1]:  # The command reads only the current history.
            servers[first_site].get_path(name).write_bytes(contents[first_site, name])
        start_outage(injector, [second_site])
        read_back(injector, indexes)
        servers[second_site].heal_faults()
    finish_scenario(injector)


def crash_between_upload_and_trim(injector: Injector) -> None:
    """Nodes crash while a location has an object that its uploader does not know of, and again soon after."""
    prepare_old_transfers(injector)
    site = injector.generator.choice(SITES)
    stored_event, crashed_event = threading.Event(), threading.Event()

    def hold_reply(name: str) -> None:
        if "/log/" in name:
            stored_event.set()
            crashed_event.wait()

    injector.cluster.object_servers[site].on_stored = hold_reply
    try:
        write_batches(injector, 2)
        has_uploaded = stored_event.wait(TRIM_TIMEOUT_SECONDS)
        injector.record_probe("archive_progress", has_uploaded, f"upload to {site}")
        injector.kill_targets(*injector.generator.choice([get_site_nodes(site), sorted(NODES)]))
    finally:
        crashed_event.set()
    injector.restore_health()
    # Now the trim record advances, but no store has been flushed with it.
    write_batches(injector, FIRST_BATCH_COUNT)
    injector.sleep_between(2, 4)
    injector.kill_targets(*injector.generator.choice([[injector.primary], sorted(NODES)]))
    finish_scenario(injector)


def force_promotion_with_archive(injector: Injector) -> None:
    """The new branch must keep all that the old one has, although the nodes have trimmed it."""
    prepare_old_transfers(injector)
    if injector.generator.random() < 0.5:
        start_outage(injector, [injector.generator.choice(SITES)])
    promote_last_survivor(injector)
    finish_scenario(injector)


def return_empty_site_with_archive(injector: Injector) -> None:
    """The site copies only log that is not archived, which an outage makes more."""
    prepare_old_transfers(injector)
    start_outage(injector, [injector.generator.choice(SITES)])
    return_empty_site(injector)
    finish_scenario(injector)

"""Restores a run's newest backup, or its archive, as a new cluster, and records what that cluster serves."""

import asyncio
import json
import shutil
import time
from pathlib import Path

from .faults.local_cluster import Layout, LocalCluster
from .faults.rules import RULES
from .history import Command, HistoryWriter, Probe, Reply, RestoredRead
from .recorder.connection import CONNECTION_ERRORS, Security, open_connection
from .recorder.recorder import discover_endpoints
from .replies import decode_change, get_error_code, parse_map, parse_position

REMOTE_RULE = next(rule for rule in RULES if rule.text == "ANY 1 OF remote")
READ_TIMEOUT_SECONDS = 90
# Every key is read, the transfers next to the backup's position, and a sample of the others.
ADJACENT_TRANSFER_COUNT = 200
SAMPLED_TRANSFER_COUNT = 1000
READ_COMMANDS = {"account": "ACCOUNT.GET", "reservation": "RESERVATION.GET"}


def select_reads(entries_file: Path, position: str) -> list[Command]:
    reads: set[tuple[str, str]] = set()
    earlier_ids: list[str] = []
    later_ids: list[str] = []
    with entries_file.open() as lines:
        for entry in map(json.loads, lines):
            ids = earlier_ids if parse_position(entry["position"]) <= parse_position(position) else later_ids
            for (kind, name), _ in map(decode_change, entry["changes"]):
                if kind == "transfer":
                    ids.append(name)
                else:
                    reads.add((READ_COMMANDS.get(kind, "GET"), name))
            if len(later_ids) >= ADJACENT_TRANSFER_COUNT:
                break
    sampled_ids = earlier_ids[::1 + len(earlier_ids) // SAMPLED_TRANSFER_COUNT]
    return [*map(list, reads), *(["TRANSFER.GET", transfer_id] for transfer_id in (
        *sampled_ids, *earlier_ids[-ADJACENT_TRANSFER_COUNT:], *later_ids))]


def shows_open_reservation(reply: Reply) -> bool:
    """Every deadline has passed, so the restored cluster must expire what was open at the backup."""
    fields = parse_map(reply) if isinstance(reply, list) else {}
    return fields.get("state") == "open" or fields.get("reserved", 0) != 0


async def record_reads(address: str, position: str, commands: list[Command], writer: HistoryWriter) -> None:
    deadline = time.monotonic() + READ_TIMEOUT_SECONDS
    replies = []
    while time.monotonic() < deadline:
        try:
            async with asyncio.timeout(10):
                connection = await open_connection(address, Security())
                connection.send_commands([["AFTER", position, *command] for command in commands])
                replies = [await connection.read_reply() for _ in commands]
                connection.close()
        except CONNECTION_ERRORS:
            pass
        if replies and not any(get_error_code(reply) or shows_open_reservation(reply) for reply in replies):
            for command, reply in zip(commands, replies):
                writer.append_record(RestoredRead(position, command, reply))
            return
        await asyncio.sleep(0.5)
    raise RuntimeError(f"{address} served no reads, or kept a reservation open, "
                       f"for {READ_TIMEOUT_SECONDS} s: {replies[:1]}")


def record_restore(source: LocalCluster, restore_options: list[str], entries_file: Path,
                   writer: HistoryWriter) -> None:
    """Follows docs/backup.md on a cluster of two nodes."""
    directory = source.directory.with_name("restored")
    layout = Layout(REMOTE_RULE, settings=source.layout.settings)
    cluster = LocalCluster(source.command_line.binary, directory, layout)
    cluster.object_servers = source.object_servers
    try:
        cluster.start_all("--sites", "main=1,dr=1")
        address = discover_endpoints(cluster.command_line, Security()).node_addresses["main1"]
        cluster.run_command("wipe", "all")
        restore = cluster.command_line.run_with_config(
            "restore", *restore_options, "--node", "main1", "--json")
        if restore.returncode != 0:
            raise RuntimeError(f"restore exited with {restore.returncode}: {restore.stderr}")
        position = json.loads(restore.stdout)["position"]
        cluster.run_command("start", "all")
        deadline = time.monotonic() + READ_TIMEOUT_SECONDS
        while (rebuild := cluster.command_line.run_with_config("store", "rebuild")).returncode != 0:
            if time.monotonic() > deadline:
                raise RuntimeError(f"store rebuild exited with {rebuild.returncode}: {rebuild.stderr}")
            time.sleep(0.5)
        asyncio.run(record_reads(address, position, select_reads(entries_file, position), writer))
    except RuntimeError as error:
        writer.append_record(Probe("backup", False, str(error)))
    finally:
        cluster.stop_all()
    for node in ("main1", "dr1"):
        shutil.rmtree(directory / node, ignore_errors=True)

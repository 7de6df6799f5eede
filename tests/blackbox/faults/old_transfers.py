"""Transfers with known payloads outside the checked key space, for reads after their trimming."""

import asyncio
import random
import time
from dataclasses import dataclass

from ..history import Command, Reply
from ..recorder.connection import CONNECTION_ERRORS, Security, open_connection
from ..replies import get_error_code, parse_map, parse_position

PAYLOAD_BYTES = 32 << 10
ACCOUNTS = ["old:source", "old:target"]
ATTEMPT_TIMEOUT_SECONDS = 10
REFUSALS = ("REDIRECT", "TRYAGAIN")


@dataclass(frozen=True)
class OldTransfer:
    transfer_id: str
    position: str

    def get_lsn(self) -> int:
        return parse_position(self.position)[1]


def make_payload(transfer_id: str) -> str:
    return random.Random(transfer_id).randbytes(PAYLOAD_BYTES).decode("latin-1")


def make_transfer_command(transfer_id: str) -> Command:
    return ["TRANSFER", transfer_id, *ACCOUNTS, "1", make_payload(transfer_id)]


async def execute_commands(address: str, security: Security, commands: list[Command]) -> list[Reply] | None:
    """Returns None unless all replies arrive."""
    try:
        async with asyncio.timeout(ATTEMPT_TIMEOUT_SECONDS):
            connection = await open_connection(address, security)
            try:
                connection.send_commands(commands)
                return [await connection.read_reply() for _ in commands]
            finally:
                connection.close()
    except CONNECTION_ERRORS:
        return None


def write_transfers(address: str, security: Security, ids: list[str],
                    timeout_seconds: float) -> list[OldTransfer]:
    """Repeats the writes until all are confirmed."""
    commands = [["ACCOUNT.CREATE", account, "BALANCE", str(10**9)] for account in ACCOUNTS]
    commands += map(make_transfer_command, ids)
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        replies = asyncio.run(execute_commands(address, security, commands))
        if replies and not any(map(get_error_code, replies)):
            return [OldTransfer(*entry) for entry in zip(ids, map(str, replies[len(ACCOUNTS):]))]
        time.sleep(0.2)
    raise RuntimeError(f"{address} did not confirm {len(ids)} transfers within {timeout_seconds} s")


def has_payload(reply: Reply, transfer: OldTransfer) -> bool:
    fields = parse_map(reply) if isinstance(reply, list) else {}
    return fields.get("position") == transfer.position and fields.get("payload") == make_payload(
        transfer.transfer_id)


def has_logged_payload(reply: Reply, transfer: OldTransfer) -> bool:
    transactions = [parse_map(entry) for entry in reply] if isinstance(reply, list) else []
    changes = [parse_map(change) for transaction in transactions
               if transaction["position"] == transfer.position for change in transaction["changes"]]
    return any(change.get("payload") == make_payload(transfer.transfer_id) for change in changes)


async def read_transfer(address: str, security: Security, previous: OldTransfer, transfer: OldTransfer,
                        timeout_seconds: float, may_refuse: bool) -> str:
    """Returns the violation, or an empty string. `previous` was written before `transfer`."""
    reads = {"TRANSFER.GET": (["AFTER", transfer.position, "TRANSFER.GET", transfer.transfer_id],
                              has_payload),
             "LOG.READ": (["LOG.READ", previous.position, "UNTIL", transfer.position, "COUNT", "4000"],
                          has_logged_payload)}
    deadline = time.monotonic() + timeout_seconds
    for name, (command, is_expected) in reads.items():
        while True:
            replies = await execute_commands(address, security, [command])
            if replies is not None and get_error_code(replies[0]) not in REFUSALS:
                if not is_expected(replies[0], transfer):
                    return f"{name} of {transfer} returned {str(replies[0])[:200]!r}"
                break
            if may_refuse:
                break
            if time.monotonic() > deadline:
                return f"{name} of {transfer} had no answer for {timeout_seconds} s: {replies}"
            await asyncio.sleep(0.2)
    return ""

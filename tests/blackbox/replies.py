"""Decodes replies as docs/commands.md describes them."""

from dataclasses import dataclass
from typing import Any

from .history import NO_REPLY, Command, Operation, Reply

TRANSFER_COMMANDS = ("TRANSFER", "TRANSFER.BATCH")
RESERVATION_COMMANDS = ("TRANSFER.RESERVE", "TRANSFER.SETTLE", "TRANSFER.RELEASE")
WRITE_COMMANDS = {*TRANSFER_COMMANDS, *RESERVATION_COMMANDS, "TRANSFER.RESOLVE", "ACCOUNT.CREATE",
                  "ACCOUNT.UPDATE", "SET", "DEL", "INCRBY"}
# Errors that are an outcome of executing the command.
OUTCOME_CODES = {"DECLINED", "CONFLICT", "EXPIRED"}
INDETERMINATE_CODES = {"UNKNOWN", NO_REPLY}
# Errors after which the attempt did not take effect. Stock clients resend after the last five.
REFUSAL_CODES = {"NOQUORUM", "BUSY", "READONLY", "REDIRECT", "EXECABORT",
                 "LOADING", "TRYAGAIN", "MASTERDOWN", "CLUSTERDOWN", "NOREPLICAS"}

# The key space ("account", "transfer", "reservation", "key" or "system") and the name in it.
Key = tuple[str, str]
# Debit account, credit account, amount.
Leg = tuple[str, str, int]


@dataclass(frozen=True)
class Account:
    balance: int
    overdraft: int
    version: int = 0
    reserved: int = 0


class ExpiredPayload:
    """Equals every payload. `check_payload_expiry` decides whether the expiry was allowed."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, (str, ExpiredPayload))


@dataclass(frozen=True)
class Transfer:
    status: str
    legs: tuple[Leg, ...]
    payload: str | ExpiredPayload | None
    reason: str | None
    position: str | None
    deadline_ms: int | None = None


@dataclass(frozen=True)
class Reservation:
    """The state of a reservation, and the position at which it began."""

    state: str
    position: str | None


def list_deadlines(operation: Operation) -> list[int | None]:
    """Returns the argument of BEFORE for each command of `operation`."""
    deadlines = [operation.deadline_ms if command[0] in WRITE_COMMANDS else None
                 for command in operation.commands]
    return [*deadlines[:-1], None] if operation.is_transaction else deadlines


def parse_position(position: str) -> tuple[int, int]:
    epoch, lsn = position.split("-")
    return int(epoch), int(lsn)


def parse_map(reply: list[Reply]) -> dict[str, Reply]:
    return dict(zip(reply[0::2], reply[1::2], strict=True))


def get_error_code(reply: Reply) -> str | None:
    return str(reply["error"]).split()[0] if isinstance(reply, dict) else None


def is_result(reply: Reply) -> bool:
    """True if the reply says what the command did or read."""
    return not isinstance(reply, dict) or get_error_code(reply) in OUTCOME_CODES


def has_expired(operation: Operation) -> bool:
    return get_error_code(operation.reply) == "EXPIRED"


def is_indeterminate(reply: Reply) -> bool:
    return get_error_code(reply) in INDETERMINATE_CODES


def decode_account(fields: dict[str, Reply]) -> Account:
    return Account(fields["balance"], fields["overdraft"], fields["version"], fields["reserved"])


def decode_transfer(fields: dict[str, Reply], position: str | None) -> Transfer:
    leg_maps = [parse_map(leg) for leg in fields["legs"]] if "legs" in fields else [fields]
    legs = tuple((leg["debit"], leg["credit"], leg["amount"]) for leg in leg_maps if leg["debit"] is not None)
    has_expired = fields.get("payload_expired") == 1 and fields["payload"] is None
    payload = ExpiredPayload() if has_expired else fields["payload"]
    return Transfer(fields["status"], legs, payload, fields.get("reason"), position, fields.get("deadline"))


def decode_change(change: list[Reply], position: str | None = None) -> tuple[Key, Any]:
    """Returns the key and its new value, which is None for a deleted key."""
    fields = parse_map(change)
    match fields["type"]:
        case "account":
            return ("account", fields["id"]), decode_account(fields)
        case "transfer":
            return ("transfer", fields["id"]), decode_transfer(fields, position)
        case "reservation":
            return ("reservation", fields["id"]), Reservation(fields["state"], position)
        case "set" | "del":
            return ("key", fields["key"]), fields.get("value")
    return ("system", fields["key"]), None


def normalize_command_reply(command: Command, reply: Reply) -> Any:
    if isinstance(reply, dict):
        return code if (code := get_error_code(reply)) in ("CONFLICT", "EXPIRED") else reply["error"]
    if reply is None:
        return None
    match command[0]:
        case "ACCOUNT.GET":
            return decode_account(parse_map(reply))
        case "TRANSFER.GET" | "TRANSFER.RESOLVE":
            fields = parse_map(reply)
            return decode_transfer(fields, fields["position"])
        case "RESERVATION.GET":
            fields = parse_map(reply)
            return Reservation(fields["state"], fields["position"])
        case "ACCOUNT.SCAN":
            accounts = [parse_map(account) for _, _, page in reply for account in page]
            return [(fields["id"], decode_account(fields)) for fields in accounts]
    return reply


def normalize_reply(operation: Operation) -> Any:
    """Returns the reply in the form in which the ledger model gives it."""
    if operation.is_transaction and isinstance(operation.reply, list):
        return [normalize_command_reply(command, reply)
                for command, reply in zip(operation.commands, operation.reply, strict=True)]
    return normalize_command_reply(operation.commands[0], operation.reply)


def get_read_positions(operation: Operation) -> list[str]:
    """Returns the positions at which a read says that its result was the state."""
    if operation.is_transaction or not isinstance(operation.reply, list):
        return []
    match operation.commands[0][0]:
        case "ACCOUNT.GET":
            return [parse_map(operation.reply)["position"]]
        case "ACCOUNT.SCAN":
            return sorted({position for _, position, _ in operation.reply})
    return []

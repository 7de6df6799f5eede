"""The record of one run. All times are Unix seconds of one shared clock."""

import pickle
from dataclasses import dataclass, field

from tests.integration.support.resp import get_error_code

GATEWAYS = ("gateway", "gateway2")
HOLD_TIMEOUT = 30
NO_REPLY = "<no reply>"
READ_COMMANDS = {b"GET", b"MGET", b"EXISTS", b"ACCOUNT.GET", b"TRANSFER.GET", b"RESERVATION.GET", b"POSITION",
                 b"SCAN", b"ACCOUNT.SCAN", b"ACCOUNT.HISTORY", b"LOG.READ", b"LOG.POSITION"}
WRITE_REFUSALS = {"NOQUORUM", "BUSY", "READONLY"}
READ_REFUSALS = {"REDIRECT", "TRYAGAIN", "BUSY"}


@dataclass
class Options:
    seed: int = 1
    seconds: float = 120
    # One injector runs each list of names, for `seconds` and at least `min_fault_count` faults.
    fault_groups: list[list[str]] = field(default_factory=list)
    min_fault_count: int = 1
    max_gap_seconds: float = 3  # Between two faults of one injector.
    pause_factor: float = 1  # Scales each client's pause between two pipelines.
    bench_rate: int = 0
    up_options: list[str] = field(default_factory=list)
    settings: dict[str, str] = field(default_factory=dict)
    retention_seconds: int | None = None  # Sets storage.payload_retention.
    is_all_replayed: bool = False  # Uses a rule under which no direct read may be stale.
    gateway_binary: str | None = None


@dataclass(eq=False)
class Operation:
    """One command or one MULTI block. `kind` is "data", "scan", "watch", or "invalid" if EXEC must abort."""

    commands: list[list]
    kind: str = "data"
    is_exec: bool = False
    after_position: bytes | None = None
    watch: "Operation | None" = field(default=None, repr=False)  # The WATCH before this EXEC.
    watch_read: "Operation | None" = field(default=None, repr=False)  # The MGET of the watched keys.

    node: str = ""
    connection: bytes = b""
    sequence: int = 0
    protocol: int = 2
    is_readonly: bool = False
    start_time: float = 0
    end_time: float | None = None
    reply: object = NO_REPLY
    position: bytes | None = None  # The reply to the POSITION that was pipelined behind it.
    queue_replies: list | None = None  # Only if MULTI or a queued command was refused.
    pages: list = field(default_factory=list, repr=False)
    page_error: tuple | None = None  # (reply, start time, end time) of a scan's later page.
    failure: tuple | None = None  # (OSError, time, socket timeout) that ended the connection.

    @property
    def is_write(self):
        return self.watch is not None or (
            self.kind != "watch" and any(command[0] not in READ_COMMANDS for command in self.commands))

    @property
    def is_through_gateway(self):
        return self.node in GATEWAYS

    @property
    def error_code(self):
        return get_error_code(self.reply)


@dataclass
class Fault:
    name: str
    primary: str
    start_time: float
    end_time: float | None = None
    notes: list[str] = field(default_factory=list)
    site_cut_interval: tuple[float, float] | None = None  # No commit set existed during it.


@dataclass
class History:
    options: Options
    operations: list[Operation]
    feed: list  # The transactions of LOG.READ that change a key with keyspace.PREFIX.
    feed_errors: list[tuple]  # (node, position, ErrorReply).
    faults: list[Fault]
    epochs: list[dict]  # Of `sitelog history --json`.
    cluster_failures: list[tuple[str, str]]  # (check, detail) for what the recorder saw beside the replies.


def split_deadline(command):
    """Returns (the deadline of BEFORE in microseconds or None, the command without BEFORE)."""
    return (command[1] * 1000, command[2:]) if command[0] == b"BEFORE" else (None, command)


def save_record(path, record):
    path.write_bytes(pickle.dumps(record))


def load_record(path):
    return pickle.loads(path.read_bytes())

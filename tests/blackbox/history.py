"""The history format: a directory of JSON Lines files, one for each recording process.

All times are CLOCK_MONOTONIC seconds of the recorder's machine. A file of another machine begins with its
ClockOffset, by which `load_history` converts the times.
"""

import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, get_args

# A decoded RESP2 value: str, int, None, list, or {"error": text}.
Reply = Any
Command = list[str]

# The recorder's error code for a request that was sent, after which the connection closed or timed out.
NO_REPLY = "NOREPLY"
# The process name of the gateway, and the `node` of the operations that were sent to it.
GATEWAY = "gateway"
EXPIRED_DIGEST = "expired"
TIME_FIELDS = frozenset(["time", "start_time", "end_time", "return_time"])


@dataclass
class Operation:
    """One command, or the body of one MULTI/EXEC, and its reply."""

    commands: list[Command]
    is_transaction: bool = False
    after_position: str | None = None
    is_readonly: bool = False
    # For each WATCHed key, the value that the connection read after WATCH.
    watched_values: dict[str, str | None] = field(default_factory=dict)
    # The argument of BEFORE, for each write but a transaction's last, which identifies its log entry.
    deadline_ms: int | None = None
    node: str = ""
    connection: str = ""
    invoke_time: float = 0.0
    return_time: float = 0.0
    reply: Reply = None
    # The reply to a POSITION that was pipelined directly behind the operation.
    session_position: str | None = None


@dataclass
class LogRead:
    """One LOG.READ reply, as the [position, digest] pairs of its LogEntry records."""

    node: str
    after_position: str
    entries: list[list[str]]
    return_time: float
    error: str | None = None


@dataclass
class LogEntry:
    """One transaction of the reference log. `changes` omits those of other workloads.

    `digest` also covers the `skipped_count` transactions of other workloads that precede it. It is "A/B":
    A covers all bytes but the payloads, and B all bytes. B is EXPIRED_DIGEST if a payload has expired.
    """

    position: str
    digest: str
    changes: list[Reply]
    skipped_count: int = 0
    time_us: int = 0


@dataclass
class Interval:
    """A period for which the injected faults imply `expectation`.

    "available", "rule_unmet" and "same_epoch" hold throughout, "new_primary" and "normal_rule" at its end.
    """

    expectation: str
    start_time: float
    end_time: float
    scenario: str


@dataclass
class Fault:
    time: float
    description: str


@dataclass
class ClusterCommand:
    """A `sitelog cluster` command that applied or reverted a fault, or its equivalent on a host."""

    start_time: float
    end_time: float
    arguments: list[str]


@dataclass
class Silence:
    """No heartbeat that host `source` sent between the two times reached host `destination`."""

    source: str
    destination: str
    start_time: float
    end_time: float


@dataclass
class HostProcesses:
    """The node and the monitor that run on a separate machine."""

    host: str
    processes: list[str]


@dataclass
class Deployment:
    """Present if every fault of the run is recorded as a ClusterCommand or a Silence."""

    node_sites: dict[str, str]
    monitor_sites: dict[str, str]
    site_loss_timeout_seconds: float
    has_site_loss_rule: bool = False


@dataclass
class StatusSample:
    return_time: float
    epoch: int
    primary: str


@dataclass
class MemberSample:
    """One `sitelog status` under load. `joined_nodes` are the primary and the voters, unless suspect.

    `retained_log_bytes` is the least log that one of them retains. `time` is when the command returned.
    """

    time: float
    joined_nodes: list[str]
    is_undisturbed: bool
    rebuild_count: int
    retained_log_bytes: int
    start_time: float = 0.0
    # The end of each reachable node's log; 0 during a rebuild.
    received_lsns: dict[str, int] = field(default_factory=dict)
    # The epoch and the commit LSN in the last status of each node, reachable or not.
    commit_positions: list[str] = field(default_factory=list)
    # The primary, and the voters that it hears.
    acknowledging_nodes: list[str] = field(default_factory=list)


@dataclass
class Epoch:
    """One epoch of `sitelog history`."""

    epoch: int
    primary: str
    start_lsn: int
    time: float
    cause: str
    rule: str
    is_weakened: bool


@dataclass
class Audit:
    """The result of `sitelog audit` for a transfer of the reference log."""

    transfer_id: str
    exit_code: int
    position: str | None
    output: str


@dataclass
class BenchRound:
    """One round of the background load. `paused_seconds` were spent waiting for the reference log."""

    start_time: float
    end_time: float
    offered_rate: int
    confirmed_rate: float
    confirmed_count: int
    error_count: int
    paused_seconds: float


@dataclass
class Backup:
    """A completed backup. `confirmed_position` was confirmed to a client before the backup started."""

    position: str
    confirmed_position: str


@dataclass
class RestoredRead:
    """A read on a new cluster that was restored to `position`."""

    position: str
    command: Command
    reply: Reply


@dataclass
class Probe:
    """The result of a check that runs during the recording, such as `sitelog verify`."""

    name: str
    has_passed: bool
    detail: str


def measure_clock_offset() -> float:
    return time.time() - time.monotonic()


@dataclass
class ClockOffset:
    """The clock of the machine that wrote the following records of this file."""

    seconds: float = field(default_factory=measure_clock_offset)


@dataclass
class Run:
    """The parameters that the checker needs. The two positions delimit the reference log."""

    nodes: list[str]
    start_position: str
    end_position: str
    minimum_fault_count: int
    minimum_epoch_count: int
    payload_retention_seconds: float | None = None
    clock_offset_seconds: float = field(default_factory=measure_clock_offset)


Record = (Operation | LogRead | LogEntry | Interval | Fault | StatusSample | MemberSample | Epoch | Audit
          | BenchRound | Backup | RestoredRead | Probe | Run | ClusterCommand | Deployment | ClockOffset
          | Silence | HostProcesses)
RECORD_TYPES = {record_type.__name__: record_type for record_type in get_args(Record)}


@dataclass
class History:
    run: Run
    operations: list[Operation]
    log_reads: list[LogRead]
    log_entries: list[LogEntry]
    intervals: list[Interval]
    faults: list[Fault]
    status_samples: list[StatusSample]
    member_samples: list[MemberSample]
    epochs: list[Epoch]
    audits: list[Audit]
    bench_rounds: list[BenchRound]
    backups: list[Backup]
    restored_reads: list[RestoredRead]
    probes: list[Probe]
    cluster_commands: list[ClusterCommand]
    deployments: list[Deployment]
    silences: list[Silence]
    hosts: list[HostProcesses]


class HistoryWriter:
    """Appends records to one file of a history directory."""

    def __init__(self, history_directory: Path, name: str) -> None:
        history_directory.mkdir(parents=True, exist_ok=True)
        self._file = (history_directory / f"{name}.jsonl").open("a", buffering=1)

    def append_record(self, record: Record) -> None:
        self._file.write(json.dumps({"type": type(record).__name__, **vars(record)}) + "\n")

    def discard_records(self) -> None:
        self._file.truncate(0)


def load_history(history_directory: Path) -> History:
    records: dict[type, list[Any]] = {record_type: [] for record_type in RECORD_TYPES.values()}
    remote_records: list[tuple[Record, float]] = []
    for path in sorted(history_directory.glob("*.jsonl")):
        clock_offset = None
        with path.open() as lines:
            for line in lines:
                fields = json.loads(line)
                record_type = RECORD_TYPES[fields.pop("type")]
                records[record_type].append(record := record_type(**fields))
                if isinstance(record, ClockOffset):
                    clock_offset = record
                elif clock_offset is not None:
                    remote_records.append((record, clock_offset.seconds))
    if len(records[Run]) != 1:
        raise ValueError(f"{history_directory} has {len(records[Run])} Run records, expected 1")
    for record, offset_seconds in remote_records:
        for name in TIME_FIELDS.intersection(vars(record)):
            vars(record)[name] += offset_seconds - records[Run][0].clock_offset_seconds
    return History(records[Run][0], records[Operation], records[LogRead], records[LogEntry],
                   records[Interval], records[Fault], records[StatusSample], records[MemberSample],
                   records[Epoch], records[Audit], records[BenchRound], records[Backup],
                   records[RestoredRead], records[Probe], records[ClusterCommand], records[Deployment],
                   records[Silence], records[HostProcesses])

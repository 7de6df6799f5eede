"""Compares the reports of `sitelog history` and `sitelog audit` with the log that clients read."""

from collections.abc import Iterator

from ..history import GATEWAY, History
from ..replies import parse_position
from .reference_log import ReferenceLog
from .replay import Replay
from .replication_checks import get_confirmations
from .violation import Violation, describe_operation


def check_epoch_history(history: History, log: ReferenceLog, replay: Replay) -> Iterator[Violation]:
    """Every entry lies inside a listed epoch, and only that epoch's primary confirmed it."""
    epochs = {epoch.epoch: epoch for epoch in history.epochs}
    end_lsns = {earlier.epoch: later.start_lsn for earlier, later in zip(history.epochs, history.epochs[1:])}
    for position in log.positions:
        epoch, lsn = parse_position(position)
        if epoch not in epochs or not epochs[epoch].start_lsn < lsn <= end_lsns.get(epoch, lsn):
            yield Violation("epoch_history", f"{position} is outside {epochs.get(epoch)}, which ends at "
                                             f"{end_lsns.get(epoch)}")
    for index, origin in get_confirmations(replay):
        listed_epoch = epochs.get(log.get_epoch(index))
        is_logged_by_node = origin.node != GATEWAY and replay.is_only_attempt(origin)
        if listed_epoch and listed_epoch.primary != origin.node and is_logged_by_node:
            yield Violation("epoch_history", f"{describe_operation(origin)} succeeded in {listed_epoch}")


def check_audits(history: History, log: ReferenceLog) -> Iterator[Violation]:
    for audit in history.audits:
        indexes = (log.get_versions(("reservation", audit.transfer_id))
                   or log.get_versions(("transfer", audit.transfer_id)))
        positions = [log.positions[index] for index in indexes]
        if audit.exit_code != 0 or [audit.position] != positions:
            yield Violation("audit", f"{audit}, expected exit code 0 and a position in {positions}")

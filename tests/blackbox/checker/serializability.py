"""Checks every reply against the replayed log, and the real-time order against the log order.

Operations are taken in order of return time. Each gets the lowest state index that explains its reply and is
not below that of any operation that returned before it was invoked. Taking the lowest index never excludes
an assignment for a later operation, so this greedy search is exact.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate

from ..history import Operation, Reply
from ..replies import get_read_positions, has_expired, is_result, normalize_reply
from .reference_log import ReferenceLog
from .replay import Replay, get_request_token
from .violation import Violation, describe_operation


def is_checkable(operation: Operation) -> bool:
    """EXEC may abort without a visible cause. A DEL without its POSITION has no identifiable entry."""
    if operation.is_transaction and operation.reply is None:
        return not operation.watched_values
    if operation.commands[0][0] == "DEL" and operation.reply == 1 and not operation.is_transaction:
        return operation.session_position is not None
    return is_result(operation.reply)


class SerializabilityCheck:
    def __init__(self, log: ReferenceLog, replay: Replay) -> None:
        self._log = log
        self._replay = replay
        # No operation can have seen state `index` before `_earliest_times[index]`.
        self._earliest_times = list(accumulate((
            replay.origins[index].invoke_time if index in replay.origins else 0.0
            for index in range(log.last_index + 1)), max))
        self._return_times = [0.0]
        # The highest state index that was observed by the corresponding return time.
        self._observed_indexes = [0]
        self._connection_indexes: dict[str, int] = {}

    def check_operations(self, operations: list[Operation]) -> Iterator[Violation]:
        for operation in sorted(filter(is_checkable, operations), key=lambda item: item.return_time):
            result = self._check_operation(operation, normalize_reply(operation))
            if isinstance(result, Violation):
                yield Violation(result.check, f"{describe_operation(operation)}: {result.detail}")
                continue
            self._connection_indexes[operation.connection] = result
            self._return_times.append(operation.return_time)
            self._observed_indexes.append(max(result, self._observed_indexes[-1]))

    def _check_operation(self, operation: Operation, reply: Reply) -> int | Violation:
        """Returns the state index that the operation has observed at least."""
        log = self._log
        highest_index = bisect_left(self._earliest_times, operation.return_time) - 1
        read_positions = get_read_positions(operation)
        entry_index = self._replay.get_entry_index(operation)
        if entry_index is not None:
            result = self._check_write(operation, reply, entry_index, highest_index)
        elif operation.after_position is not None or operation.is_readonly:
            result = self._check_standby_read(operation, reply, highest_index)
        else:
            result = self._check_linearizable_read(operation, reply, highest_index)
        if isinstance(result, Violation):
            return result
        for position in filter(None, [operation.session_position, *read_positions]):
            if not log.contains_position(position):
                return Violation("committed_reads", f"position {position} is not in the final history")
        for position in read_positions:
            index = log.find_index(position)
            if index > highest_index or log.find_state(operation, reply, index, index) is None:
                return Violation("reported_position", f"the reply is not the state at {position}")
            result = max(result, index)
        return self._check_session_position(operation, reply, entry_index) or result

    def _get_lowest_index(self, operation: Operation) -> int:
        observed_index = self._observed_indexes[bisect_left(self._return_times, operation.invoke_time) - 1]
        return max(observed_index, self._connection_indexes.get(operation.connection, 0))

    def _check_write(self, operation: Operation, reply: Reply, index: int,
                     highest_index: int) -> int | Violation:
        position = self._log.positions[index]
        expected_reply, _ = self._log.execute_operation(operation, index - 1, position)
        if reply != expected_reply:
            return Violation("ledger_model", f"expected {expected_reply} at {position}")
        if index > highest_index:
            earlier_write = describe_operation(self._replay.origins[highest_index + 1])
            return Violation("strict_serializability", f"{position} is ordered after {earlier_write}")
        return index

    def _check_linearizable_read(self, operation: Operation, reply: Reply,
                                 highest_index: int) -> int | Violation:
        """Also covers a retry, and a write that logged nothing."""
        lowest_index = self._get_lowest_index(operation)
        if has_expired(operation) and operation.deadline_ms is not None:
            # No later entry may have a log time below the deadline.
            deadline_index = bisect_left(self._log.times_us, operation.deadline_ms * 1000) - 1
            if deadline_index > max(lowest_index, highest_index):
                return Violation("log_time", f"the later {self._log.positions[deadline_index]} precedes the "
                                             f"deadline {operation.deadline_ms}")
            lowest_index = max(lowest_index, deadline_index)
        index = self._log.find_state(operation, reply, lowest_index, max(lowest_index, highest_index))
        if index is not None:
            return index
        return self._explain_mismatch(operation, reply, lowest_index, "strict_serializability")

    def _check_standby_read(self, operation: Operation, reply: Reply, highest_index: int) -> int | Violation:
        log = self._log
        lowest_index = 0 if operation.after_position is None else log.find_index(operation.after_position)
        session_index = log.find_index(operation.session_position or log.positions[highest_index])
        # Starting at the session's state is only faster: the second search covers the whole range.
        for start_index in (min(session_index, highest_index), highest_index):
            if log.find_state(operation, reply, max(start_index, lowest_index), lowest_index) is not None:
                return 0
        return self._explain_mismatch(operation, reply, lowest_index, "fresh_reads")

    def _explain_mismatch(self, operation: Operation, reply: Reply, lowest_index: int,
                          staleness_check: str) -> Violation:
        log = self._log
        expected_reply, execution = log.execute_operation(operation, lowest_index)
        expected = f"the state at {log.positions[lowest_index]} gives {str(expected_reply)[:400]}"
        if execution.writes and reply not in (None, 0) and log.find_state(
                operation, reply, lowest_index, log.last_index) is None:
            return Violation("no_lost_write", "the final log has no entry with this outcome")
        stale_index = log.find_state(operation, reply, lowest_index, 0)
        if stale_index is not None:
            return Violation(staleness_check, f"last true at {log.positions[stale_index]}; {expected}")
        check = "committed_reads" if get_request_token(operation) is None else "ledger_model"
        return Violation(check, f"no state that was committed by then gives this reply; {expected}")

    def _check_session_position(self, operation: Operation, reply: Reply,
                                entry_index: int | None) -> Violation | None:
        """POSITION must cover what the operation wrote or read, or AFTER could return older data."""
        if operation.session_position is None or reply == "CONFLICT":
            return None
        index = self._log.find_index(operation.session_position)
        if entry_index is not None and index >= entry_index:
            return None
        if self._log.find_state(operation, reply, index, 0) is not None:
            return None
        return Violation("reported_position", "POSITION is older than the operation")

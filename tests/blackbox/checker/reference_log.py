"""The reference log as a sequence of states. State `index` is the result of the first `index` entries."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from typing import Any

from ..history import History, Operation, Reply
from ..replies import Key, decode_change, has_expired, parse_position
from .ledger_model import Execution


class ReferenceLog:
    def __init__(self, history: History) -> None:
        self.positions = [history.run.start_position] + [entry.position for entry in history.log_entries]
        self.changes: list[dict[Key, Any]] = [{}]
        self.times_us = [0] + [entry.time_us for entry in history.log_entries]
        self.last_index = len(history.log_entries)
        self._sort_keys = [parse_position(position) for position in self.positions]
        self._version_indexes: dict[Key, list[int]] = defaultdict(list)
        for index, entry in enumerate(history.log_entries, start=1):
            self.changes.append(dict(decode_change(change, entry.position) for change in entry.changes))
            for key in self.changes[index]:
                self._version_indexes[key].append(index)
        self._accounts = [name for kind, name in self._version_indexes if kind == "account"]

    def find_index(self, position: str) -> int:
        """Returns the index of the state at `position`."""
        return max(0, bisect_right(self._sort_keys, parse_position(position)) - 1)

    def contains_position(self, position: str) -> bool:
        """False if a later epoch overwrote the LSN of `position`."""
        index = self.find_index(position)
        return index == self.last_index or parse_position(position)[1] < self._sort_keys[index + 1][1]

    def get_epoch(self, index: int) -> int:
        return self._sort_keys[index][0]

    def get_versions(self, key: Key) -> list[int]:
        return self._version_indexes.get(key, [])

    def read_value(self, key: Key, index: int) -> Any:
        versions = self.get_versions(key)
        version_count = bisect_right(versions, index)
        return self.changes[versions[version_count - 1]][key] if version_count else None

    def select_modified(self, writes: dict[Key, Any], index: int) -> dict[Key, Any]:
        """Drops the writes that leave state `index` as it is."""
        return {key: value for key, value in writes.items() if value != self.read_value(key, index)}

    def execute_operation(self, operation: Operation, index: int,
                          position: str | None = None) -> tuple[Reply, Execution]:
        """With a `position`, it runs at the log time of the next entry. Otherwise its deadline has passed
        only if its reply says so."""
        time_us = self.times_us[index + 1] if position else math.inf if has_expired(operation) else 0
        execution = Execution(lambda key: self.read_value(key, index), self._accounts, position, time_us)
        return execution.execute_operation(operation), execution

    def find_state(self, operation: Operation, reply: Reply, start_index: int, end_index: int) -> int | None:
        """Returns the first state from `start_index` to `end_index`, in either direction, in which
        `operation` gives `reply` and writes nothing."""
        is_ascending = start_index <= end_index
        index = start_index
        while index <= end_index if is_ascending else index >= end_index:
            expected_reply, execution = self.execute_operation(operation, index)
            if expected_reply == reply and not execution.writes:
                return index
            find_neighbor = self._find_next_change if is_ascending else self._find_previous_change
            indexes = [find_neighbor(self.get_versions(key), index) for key in execution.read_keys]
            index = min(indexes, default=end_index + 1) if is_ascending else max(indexes, default=-1)
        return None

    def _find_next_change(self, versions: list[int], index: int) -> int:
        offset = bisect_right(versions, index)
        return versions[offset] if offset < len(versions) else self.last_index + 1

    @staticmethod
    def _find_previous_change(versions: list[int], index: int) -> int:
        offset = bisect_left(versions, index + 1)
        return versions[offset - 1] - 1 if offset else -1

"""Compares a model's reply, in which a dict stands for a map of either protocol, with a recorded one."""

from dataclasses import dataclass

from tests.integration.support.resp import ErrorReply, is_position

from .connection import convert_map

ANY_POSITION = object()


@dataclass(frozen=True)
class ErrorPrefix:
    """An error of which the manual specifies only the start."""

    text: str


class Alternatives(tuple):
    """Replies of which any is right."""


class ReplyMatcher:
    def __init__(self, log, retention_seconds):
        self._log, self._retention_seconds = log, retention_seconds

    def is_matching(self, expected, actual, operation):
        if isinstance(expected, dict):
            is_map = isinstance(actual, dict if operation.protocol == 3 else list)
            return is_map and self._is_matching_map(expected, convert_map(actual), operation)
        if isinstance(expected, list):
            return isinstance(actual, list) and len(actual) == len(expected) and all(
                self.is_matching(*pair, operation) for pair in zip(expected, actual))
        if isinstance(expected, Alternatives):
            return any(self.is_matching(alternative, actual, operation) for alternative in expected)
        if isinstance(expected, ErrorPrefix):
            return isinstance(actual, ErrorReply) and actual.message.startswith(expected.text)
        if expected is ANY_POSITION:
            return is_position(actual) and self._log.is_in_history(actual)
        return expected == actual

    def _is_matching_map(self, expected, fields, operation):
        if ("payload_expired" in fields and self._retention_seconds and expected.get("payload")
                and operation.end_time - expected["time"] / 1e6 >= self._retention_seconds):
            expected = {**expected, "payload": None, "payload_expired": 1}
        return fields.keys() == expected.keys() and all(
            self.is_matching(value, fields[name], operation) for name, value in expected.items())

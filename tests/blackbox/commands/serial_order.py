"""Finds the index of the serial log at which the model gives an operation's recorded reply."""

import bisect

from .command_model import CommandModel
from .expected_replies import ReplyMatcher
from .history import READ_COMMANDS, split_deadline


def list_written_keys(operation):
    """Returns keys such that every transaction that `operation` can log changes one of them."""
    keys = set()
    for command in operation.commands:
        name, *arguments = split_deadline(command)[1]
        if name in READ_COMMANDS or name == b"CHECK":
            continue
        if name.startswith(b"TRANSFER"):
            keys.update([("transfer", arguments[0]), ("reservation", arguments[0])])
        else:
            space = "account" if name.startswith(b"ACCOUNT") else "key"
            keys.update((space, key) for key in (arguments if name == b"DEL" else arguments[:1]))
    return keys


def list_deadlines(operation):
    return [command[1] * 1000 for command in operation.commands if command[0] == b"BEFORE"]


def list_expired_ids(transaction):
    return [name for (space, name), row in transaction.changes.items()
            if space == "reservation" and row["state"] == b"expired"]


class SerialOrder:
    """Assigns each transaction to at most one operation, its author."""

    def __init__(self, log, retention_seconds):
        self.log, self.matcher = log, ReplyMatcher(log, retention_seconds)
        self.authors, self.entries = {}, {}  # By the transaction's index.
        self.logged_indexes = {}  # By the author.
        self.retries = set()  # The writes that only repeated decided ids.

    def claim_transaction(self, operation, index, is_reply_known=True):
        """Makes `operation` the author of transaction `index` if the model gives its changes and reply."""
        if index in self.authors:
            return False
        transaction = self.log.get_transaction(index)
        if is_reply_known and not operation.is_exec and list_expired_ids(transaction):
            return False  # The primary's own expiry writes the same record.
        model = CommandModel(self.log, index - 1, transaction.time)
        expected = model.execute_operation(operation)
        if model.changes != transaction.changes:
            return False
        if is_reply_known and not self.matcher.is_matching(expected, operation.reply, operation):
            return False
        self.authors[index], self.logged_indexes[operation] = operation, index
        self.entries[index] = model.entries
        return True

    def is_matching_state(self, operation, index, read_keys=None):
        """Returns whether, at `index` and a possible log time, it has its reply and changes nothing."""
        times = self.log.times
        min_time = times[index - 1] if index else 0
        max_time = min(times[index] if index < len(times) else 2**62, (operation.end_time + 0.001) * 1e6)
        for time_us in [min_time,
                        *(item for item in list_deadlines(operation) if min_time < item <= max_time)]:
            model = CommandModel(self.log, index, time_us)
            expected = model.execute_operation(operation)
            if read_keys is not None:
                read_keys |= model.read_keys
            if not model.changes and self.matcher.is_matching(expected, operation.reply, operation):
                if model.is_retry:
                    self.retries.add(operation)
                return True
        return False

    def find_index(self, operation, min_index, max_index, can_claim=True):
        """Returns the least index from `min_index` to `max_index` that explains the reply, or None."""
        def try_claim(index):
            is_candidate = not written_keys.isdisjoint(self.log.get_transaction(index).changes)
            return is_candidate and self.claim_transaction(operation, index)

        read_keys, written_keys = set(), list_written_keys(operation) if can_claim else set()
        if written_keys and operation.position:
            index = self.log.find_index(operation.position)
            if index > min_index and self.log.get_transaction(index).position == operation.position:
                if try_claim(index):
                    return index
        if self.is_matching_state(operation, min_index, read_keys):
            return min_index
        deadline_indexes = {bisect.bisect_left(self.log.times, item) for item in list_deadlines(operation)}
        tested_indexes = set()
        while True:  # A later state can make the operation read further keys.
            indexes = {*self.log.list_changes(read_keys | written_keys, min_index, max_index),
                       *(index for index in deadline_indexes if min_index < index <= max_index)}
            indexes -= tested_indexes
            if not indexes:
                return None
            if min_index == 0 and len(indexes) > 300:  # A stale read is usually recent, so search backwards.
                has_match = any(self.is_matching_state(operation, index, read_keys)
                                for index in sorted(indexes, reverse=True))
                return 0 if has_match else None
            for index in sorted(indexes):
                if try_claim(index) or self.is_matching_state(operation, index, read_keys):
                    return index
            tested_indexes |= indexes

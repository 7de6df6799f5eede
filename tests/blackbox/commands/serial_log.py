"""The recorded change feed as a sequence of states. Index n is the state after the first n transactions."""

import bisect
import collections
import itertools

from tests.integration.support.resp import parse_position

from .connection import convert_map

# `changes` maps (key space, name) to the new value or map, or to None for a deletion.
Transaction = collections.namedtuple("Transaction", "position time changes")


def parse_transaction(reply):
    fields, changes = convert_map(reply), {}
    for change in map(convert_map, fields["changes"]):
        kind = change.pop("type")
        if kind in (b"set", b"del"):
            changes["key", change["key"]] = change.get("value")
        elif kind != b"system":
            if "legs" in change:
                change["legs"] = list(map(convert_map, change["legs"]))
            changes[kind.decode(), change.pop("id")] = change
    return Transaction(fields["position"], fields["time"], changes)


class SerialLog:
    """It adds the key space "returned", which has the sum of each transfer's committed returns."""

    def __init__(self, feed, epochs):
        self.transactions = list(map(parse_transaction, feed))
        self.lsns = [parse_position(transaction.position)[1] for transaction in self.transactions]
        self.times = [transaction.time for transaction in self.transactions]
        self._epoch_starts = {epoch["epoch"]: epoch["start_lsn"] for epoch in epochs}
        self._epoch_ends = {epoch["epoch"]: successor["start_lsn"]
                            for epoch, successor in itertools.pairwise(epochs)}
        self.change_indexes, returned_amounts = {}, collections.Counter()
        for index, transaction in enumerate(self.transactions, 1):
            for (space, _), row in list(transaction.changes.items()):
                if space == "transfer" and "original" in row and row["status"] == b"committed":
                    returned_amounts[row["original"]] += row["amount"]
                    transaction.changes["returned", row["original"]] = returned_amounts[row["original"]]
            for key in transaction.changes:
                self.change_indexes.setdefault(key, []).append(index)
        self.key_names = sorted(name for space, name in self.change_indexes if space == "key")
        self.account_names = sorted(name for space, name in self.change_indexes if space == "account")

    def get_transaction(self, index):
        """Returns the transaction that leads to the state `index`."""
        return self.transactions[index - 1]

    def get_version(self, key, index):
        """Returns (value, position of its last change), or (None, None)."""
        indexes = self.change_indexes.get(key, ())
        offset = bisect.bisect_right(indexes, index)
        if offset == 0:
            return None, None
        transaction = self.get_transaction(indexes[offset - 1])
        return transaction.changes[key], transaction.position

    def find_index(self, position):
        return bisect.bisect_right(self.lsns, parse_position(position)[1])

    def find_max_index(self, end_time):
        """Returns the newest state that can have existed at `end_time`."""
        return bisect.bisect_right(self.times, (end_time + 0.001) * 1e6)

    def is_in_history(self, position):
        epoch, lsn = parse_position(position)
        return lsn == 0 or self._epoch_starts.get(epoch, lsn + 1) <= lsn <= self._epoch_ends.get(epoch, lsn)

    def list_changes(self, keys, min_index, max_index):
        """Returns the indexes in (min_index, max_index] of the transactions that change one of `keys`."""
        result = set()
        for key in keys:
            indexes = self.change_indexes.get(key, ())
            begin, end = bisect.bisect_right(indexes, min_index), bisect.bisect_right(indexes, max_index)
            result.update(indexes[begin:end])
        return sorted(result)

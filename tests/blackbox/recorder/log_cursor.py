"""Reduces LOG.READ replies to the transactions that the checker needs, fast enough for the peak load."""

import hashlib
from dataclasses import dataclass

from ..history import EXPIRED_DIGEST

# Every transaction's map starts with these bytes. `split_transactions` fails if a value contains them.
TRANSACTION_START = b"*6\r\n$8\r\nposition\r\n"
MARKER_KEY = "marker:check"
END_MARKER_VALUE = "end of the recorded run"
TRANSFER_TYPE_FIELD = b"\r\n$4\r\ntype\r\n$8\r\ntransfer\r\n"
PAYLOAD_NAME = b"$7\r\npayload\r\n$"
EXPIRED_FIELD = b"$15\r\npayload_expired\r\n:1\r\n"


@dataclass(frozen=True)
class SelectedTransaction:
    position: str
    # See LogEntry.
    digest: str
    skipped_count: int
    encoded_map: bytes
    previous_position: str


def split_transactions(reply: bytes) -> list[bytes]:
    """Returns the bytes of each transaction of an array reply, without TRANSACTION_START."""
    header, *transactions = reply.split(TRANSACTION_START)
    if header != b"*%d\r\n" % len(transactions):
        raise ValueError(f"LOG.READ reply with header {header[:80]!r} has {len(transactions)} transactions")
    return transactions


def get_transaction_position(transaction: bytes) -> str:
    return transaction.split(b"\r\n", 2)[1].decode()


def get_transaction_time_us(transaction: bytes) -> int:
    _, _, _, name, value, _ = transaction.split(b"\r\n", 5)
    if name != b"time":
        raise ValueError(f"the second field of a transaction is {name!r}, expected b'time'")
    return int(value[1:])


def remove_payloads(transaction: bytes) -> bytes:
    """Also removes the field count of each transfer's map, which an expiry changes."""
    parts, index = [], 0
    while (type_index := transaction.find(TRANSFER_TYPE_FIELD, index)) >= 0:
        length_index = transaction.index(PAYLOAD_NAME, type_index) + len(PAYLOAD_NAME)
        parts += [transaction[index:type_index].rstrip(b"0123456789"), transaction[type_index:length_index]]
        index = transaction.index(b"\n", length_index) + 1
        length = int(transaction[length_index:index])
        index += length + 2 if length >= 0 else 0
    return b"".join(parts) + transaction[index:]


class LogCursor:
    """Selects the transactions that name `prefix` or MARKER_KEY, and the first one of each epoch.

    Cursors that start at selected positions of one log give equal results, however the replies divide it.
    """

    def __init__(self, prefix: str, position: str) -> None:
        self._prefix = prefix.encode()
        self._start_position = position
        self.seek_position(position)

    def seek_position(self, position: str, is_selected: bool = True) -> None:
        """Without `is_selected`, the next digest would be incomplete. The selection then resumes after the
        start position or the next transaction that names `prefix`."""
        self.position = self.selected_position = position
        self._is_aligned = is_selected or position == self._start_position
        self._hash, self._hash_without_payloads = hashlib.sha1(), hashlib.sha1()
        self._has_expired_payload, self._skipped_count = False, 0

    def consume_transactions(self, transactions: list[bytes]) -> list[SelectedTransaction]:
        selected = []
        marker_key, epoch = MARKER_KEY.encode(), self.position.partition("-")[0]
        for transaction in transactions:
            self.position = get_transaction_position(transaction)
            previous_epoch, epoch = epoch, self.position.partition("-")[0]
            self._hash_transaction(transaction)
            if not self._is_aligned:
                self.seek_position(self.position, is_selected=self._prefix in transaction)
            elif epoch != previous_epoch or self._prefix in transaction or marker_key in transaction:
                selected.append(SelectedTransaction(
                    self.position, self._format_digest(), self._skipped_count,
                    TRANSACTION_START + transaction, self.selected_position))
                self.seek_position(self.position)
            else:
                self._skipped_count += 1
        return selected

    def _hash_transaction(self, transaction: bytes) -> None:
        fields = remove_payloads(transaction)
        self._has_expired_payload |= EXPIRED_FIELD in fields
        self._hash_without_payloads.update(fields.replace(EXPIRED_FIELD, b""))
        self._hash.update(transaction)

    def _format_digest(self) -> str:
        full_digest = EXPIRED_DIGEST if self._has_expired_payload else self._hash.hexdigest()[:12]
        return f"{self._hash_without_payloads.hexdigest()[:12]}/{full_digest}"

"""Adds the key-value commands, the reads and MULTI to the ledger's model."""

from .expected_replies import ANY_POSITION, ErrorPrefix
from .history import READ_COMMANDS, split_deadline
from .keyspace import LAST_SCANNED_KEY
from .ledger_model import EXPIRED, LedgerModel


class CommandModel(LedgerModel):
    def execute_operation(self, operation):
        """Returns the expected reply."""
        if not operation.is_exec:
            return self.execute_command(operation.commands[0])
        for name, *arguments in operation.commands:
            if name == b"CHECK" and self.get_value("key", arguments[0]) != (arguments[1:] or [None])[0]:
                self.is_retry = False
                return None
        replies = list(map(self.execute_command, operation.commands))
        # POSITION also covers a payload's expiry that the reply shows, which can follow the transaction.
        if not self.changes or "payload_expired" in repr(operation.reply):
            return replies
        return [self.position if reply is ANY_POSITION else reply for reply in replies]

    def execute_command(self, command):
        deadline_us, command = split_deadline(command)
        name, is_late = command[0], deadline_us is not None and self.time_us >= deadline_us
        if name in READ_COMMANDS:
            return self.execute_read(name, command[1:])
        if name in (b"TRANSFER.SETTLE", b"TRANSFER.RELEASE"):
            return self.end_reservation(command, is_late)
        if name == b"TRANSFER.RESOLVE":
            return self.resolve_transfer(command, is_late)
        if name.startswith(b"TRANSFER"):
            return self.execute_transfer(command, is_late)
        if name == b"ACCOUNT.CREATE":
            return self.create_account(command, is_late)
        self.is_retry = False
        if is_late:
            return EXPIRED
        if name == b"ACCOUNT.UPDATE":
            return self.update_account(command)
        return self.execute_key_write(name, command[1:])

    def execute_read(self, name, arguments):
        match name:
            case b"GET":
                return self.get_value("key", arguments[0])
            case b"MGET":
                return [self.get_value("key", key) for key in arguments]
            case b"EXISTS":
                return sum(self.get_value("key", key) is not None for key in arguments)
            case b"SCAN":  # The rows of all pages.
                return [key for key in self.log.key_names
                        if key <= LAST_SCANNED_KEY and self.get_value("key", key) is not None]
            case b"POSITION":
                return ANY_POSITION
            case b"RESERVATION.GET":
                return self.get_reservation(arguments[0])
        return self.get_map("account" if name == b"ACCOUNT.GET" else "transfer", arguments[0])

    def execute_key_write(self, name, arguments):
        if name == b"CHECK":
            return b"OK"
        if name == b"DEL":
            present_keys = {key for key in arguments if self.get_value("key", key) is not None}
            self.changes.update({("key", key): None for key in present_keys})
            return len(present_keys)
        if name == b"SET" and len(arguments) > 2:
            value, condition = self.get_value("key", arguments[0]), arguments[2]
            is_met = {b"IFEQ": value == arguments[-1], b"NX": value is None, b"XX": value is not None}
            if not is_met[condition]:
                return None
            arguments = arguments[:2]
        if name in (b"SET", b"MSET"):
            self.changes.update({("key", key): value for key, value in zip(arguments[::2], arguments[1::2])})
            return b"OK"
        try:
            number = int(self.get_value("key", arguments[0]) or b"0")
        except ValueError:
            return ErrorPrefix("ERR value is not an integer")
        number += arguments[1] if name == b"INCRBY" else -arguments[1]
        self.changes["key", arguments[0]] = b"%d" % number
        return number

"""An independent sequential model of the ledger and the key-value commands, written from the user docs."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from ..history import Command, Operation, Reply
from ..replies import Account, Key, Leg, Transfer, list_deadlines

MAXIMUM_BALANCE = 2**63 - 1
VOIDED_ERROR = "DECLINED voided: TRANSFER.RESOLVE voided this id"


def parse_transfer(command: Command) -> tuple[tuple[Leg, ...], str]:
    """Returns the legs and the payload. The workload always sends a payload."""
    fields = command[2:-2] if command[0] == "TRANSFER.BATCH" else command[2:-1]
    legs = zip(fields[0::3], fields[1::3], map(int, fields[2::3]))
    return tuple(legs), command[-1]


class Execution:
    """Runs one operation on a state. `position` and `time_us` are those that its log entry would get."""

    def __init__(self, read_state: Callable[[Key], Any], accounts: list[str], position: str | None,
                 time_us: float) -> None:
        self._time_us = time_us
        self._read_state = read_state
        self._accounts = accounts
        self._position = position
        self.writes: dict[Key, Any] = {}
        self.read_keys: set[Key] = set()

    def execute_operation(self, operation: Operation) -> Reply:
        """Returns the reply in the form of `replies.normalize_reply`."""
        checked_values = [(command[1], command[2] if len(command) > 2 else None)
                          for command in operation.commands if command[0] == "CHECK"]
        if any(self._read(("key", key)) != value
               for key, value in [*operation.watched_values.items(), *checked_values]):
            return None
        replies = [self._execute_late_write(command) if deadline_ms and deadline_ms * 1000 <= self._time_us
                   else self._execute_command(command)
                   for command, deadline_ms in zip(operation.commands, list_deadlines(operation))]
        return replies if operation.is_transaction else replies[0]

    def _read(self, key: Key) -> Any:
        self.read_keys.add(key)
        return self.writes[key] if key in self.writes else self._read_state(key)

    def _execute_late_write(self, command: Command) -> Reply:
        match command:
            case ["TRANSFER" | "TRANSFER.BATCH", transfer_id, *_]:
                return self._execute_transfer(transfer_id, *parse_transfer(command), is_late=True)
            case ["TRANSFER.RESOLVE", transfer_id]:
                return self._read(("transfer", transfer_id)) or "EXPIRED"
        return "EXPIRED"

    def _execute_command(self, command: Command) -> Reply:
        match command:
            case ["TRANSFER" | "TRANSFER.BATCH", transfer_id, *_]:
                return self._execute_transfer(transfer_id, *parse_transfer(command))
            case ["TRANSFER.GET", transfer_id]:
                return self._read(("transfer", transfer_id))
            case ["TRANSFER.RESOLVE", transfer_id]:
                if self._read(("transfer", transfer_id)) is None:
                    self.writes["transfer", transfer_id] = Transfer("voided", (), None, None, self._position)
                return self._read(("transfer", transfer_id))
            case ["ACCOUNT.CREATE", account, "BALANCE", balance]:
                if self._read(("account", account)) is None:
                    self.writes["account", account] = Account(int(balance), 0)
                return self._position
            case ["ACCOUNT.UPDATE", account, "OVERDRAFT", overdraft, *condition]:
                current = self._read(("account", account))
                if current is None:
                    return "ERR unknown account"
                if condition and condition != ["IFVERSION", str(current.version)]:
                    return "CONFLICT"
                self.writes["account", account] = replace(current, overdraft=int(overdraft),
                                                          version=current.version + 1)
                return self._position
            case ["ACCOUNT.GET", account]:
                return self._read(("account", account))
            case ["ACCOUNT.SCAN"]:
                accounts = [(name, self._read(("account", name))) for name in sorted(self._accounts)]
                return [(name, account) for name, account in accounts if account is not None]
        return self._execute_key_command(command)

    def _execute_key_command(self, command: Command) -> Reply:
        match command:
            case ["GET", key]:
                return self._read(("key", key))
            case ["MGET", *keys]:
                return [self._read(("key", key)) for key in keys]
            case ["EXISTS", *keys]:
                return sum(self._read(("key", key)) is not None for key in keys)
            case ["CHECK", *_]:
                return "OK"
            case ["SET", key, value, "IFEQ", old_value]:
                if self._read(("key", key)) != old_value:
                    return None
                self.writes["key", key] = value
                return "OK"
            case ["SET", key, value, *condition]:
                if condition and (self._read(("key", key)) is None) != (condition == ["NX"]):
                    return None
                self.writes["key", key] = value
                return "OK"
            case ["DEL", key]:
                if self._read(("key", key)) is None:
                    return 0
                self.writes["key", key] = None
                return 1
            case ["INCRBY", key, increment]:
                total = int(self._read(("key", key)) or 0) + int(increment)
                self.writes["key", key] = str(total)
                return total
        raise ValueError(f"the model has no command {command}")

    def _execute_transfer(self, transfer_id: str, legs: tuple[Leg, ...], payload: str,
                          is_late: bool = False) -> Reply:
        transfer: Transfer | None = self._read(("transfer", transfer_id))
        if transfer is None:
            reason = "expired" if is_late else self._move_money(legs)
            transfer = Transfer("declined" if reason else "committed", legs, payload, reason, self._position)
            self.writes["transfer", transfer_id] = transfer
        if transfer.status == "voided":
            return VOIDED_ERROR
        if (transfer.legs, transfer.payload) != (legs, payload):
            return "CONFLICT"
        return f"DECLINED {transfer.reason}" if transfer.reason else transfer.position

    def _move_money(self, legs: tuple[Leg, ...]) -> str | None:
        """Applies all legs in order, or none. Returns the reason for a decline."""
        accounts: dict[Key, Account] = {}
        for leg_number, (debit_id, credit_id, amount) in enumerate(legs, start=1):
            leg = f"leg {leg_number}, " if len(legs) > 1 else ""
            debit, credit = (accounts.get(("account", name)) or self._read(("account", name))
                             for name in (debit_id, credit_id))
            if debit is None:
                return f"unknown account: {leg}debit account '{debit_id}'"
            if credit is None:
                return f"unknown account: {leg}credit account '{credit_id}'"
            if debit.balance - amount < -debit.overdraft:
                return f"insufficient funds: {leg}debit account '{debit_id}'"
            if credit.balance + amount > MAXIMUM_BALANCE:
                return f"overflow: {leg}credit account '{credit_id}'"
            accounts["account", debit_id] = replace(debit, balance=debit.balance - amount)
            accounts["account", credit_id] = replace(credit, balance=credit.balance + amount)
        self.writes.update(accounts)
        return None

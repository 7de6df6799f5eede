"""An independent sequential model of the ledger and the key-value commands, written from the user docs."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from ..history import Command, Operation, Reply
from ..replies import Account, Key, Leg, Reservation, Transfer, list_deadlines

MAXIMUM_BALANCE = 2**63 - 1
VOIDED_ERROR = "DECLINED voided: TRANSFER.RESOLVE voided this id"
# No client sends this: it stands for the primary's own expiry of a reservation.
EXPIRY_COMMAND = "expire"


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
            case ["TRANSFER.RESERVE", transfer_id, debit, credit, amount, "DEADLINE", deadline, _, payload]:
                return self._execute_transfer(transfer_id, ((debit, credit, int(amount)),), payload,
                                              int(deadline) * 1000 <= self._time_us, int(deadline))
            case [name, transfer_id] if name in ("TRANSFER.SETTLE", "TRANSFER.RELEASE", EXPIRY_COMMAND):
                return self._end_reservation(name, transfer_id)
            case ["RESERVATION.GET", transfer_id]:
                transfer = self._read(("transfer", transfer_id))
                if transfer is None or transfer.status != "reserved":
                    return None
                return self._read(("reservation", transfer_id)) or Reservation("open", transfer.position)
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
                          is_late: bool = False, deadline_ms: int | None = None) -> Reply:
        """With `deadline_ms`, the transfer is a reservation."""
        transfer: Transfer | None = self._read(("transfer", transfer_id))
        if transfer is None:
            reason = "expired" if is_late else self._move_money(legs, is_reservation=deadline_ms is not None)
            status = "declined" if reason else "committed" if deadline_ms is None else "reserved"
            transfer = Transfer(status, legs, payload, reason, self._position, deadline_ms)
            self.writes["transfer", transfer_id] = transfer
        if transfer.status == "voided":
            return VOIDED_ERROR
        if (transfer.legs, transfer.payload, transfer.deadline_ms) != (legs, payload, deadline_ms):
            return "CONFLICT"
        return f"DECLINED {transfer.reason}" if transfer.reason else transfer.position

    def _end_reservation(self, name: str, transfer_id: str) -> Reply:
        """The workload sends no payload here, and credits no account that can overflow."""
        is_settlement = name == "TRANSFER.SETTLE"
        if name == "TRANSFER.RELEASE":
            self._execute_command(["TRANSFER.RESOLVE", transfer_id])
        transfer: Transfer | None = self._read(("transfer", transfer_id))
        if transfer is None:
            return "ERR unknown reservation"
        if transfer.status == "voided":
            return VOIDED_ERROR if is_settlement else transfer.position
        if transfer.status != "reserved" or transfer.deadline_ms is None:
            return f"DECLINED {transfer.reason}"
        is_due = transfer.deadline_ms * 1000 <= self._time_us
        if self._read(("reservation", transfer_id)) is None and (is_due or name != EXPIRY_COMMAND):
            state = "expired" if is_due else "settled" if is_settlement else "released"
            self.writes["reservation", transfer_id] = Reservation(state, self._position)
            [(debit_id, credit_id, amount)] = transfer.legs
            self._add_to_account(debit_id, reserved=-amount)
            if state == "settled":
                self._add_to_account(debit_id, balance=-amount)
                self._add_to_account(credit_id, balance=amount)
        end: Reservation | None = self._read(("reservation", transfer_id))
        if end is None or is_settlement == (end.state == "settled"):
            return end and end.position
        return f"DECLINED {end.state}" if is_settlement else "DECLINED already settled"

    def _add_to_account(self, name: str, balance: int = 0, reserved: int = 0) -> None:
        account = self._read(("account", name))
        self.writes["account", name] = replace(account, balance=account.balance + balance,
                                               reserved=account.reserved + reserved)

    def _move_money(self, legs: tuple[Leg, ...], is_reservation: bool) -> str | None:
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
            if debit_id == credit_id and not is_reservation:
                accounts["account", debit_id] = debit
                continue
            if debit.balance - debit.reserved - amount < -debit.overdraft:
                return f"insufficient funds: {leg}debit account '{debit_id}'"
            if is_reservation:
                self._add_to_account(debit_id, reserved=amount)
                return None
            if credit.balance + amount > MAXIMUM_BALANCE:
                return f"overflow: {leg}credit account '{credit_id}'"
            accounts["account", debit_id] = replace(debit, balance=debit.balance - amount)
            accounts["account", credit_id] = replace(credit, balance=credit.balance + amount)
        self.writes.update(accounts)
        return None

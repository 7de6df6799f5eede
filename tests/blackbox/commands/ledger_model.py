"""The ledger's writes, as docs/commands.md specifies them."""

from tests.integration.support.resp import ErrorReply

from .expected_replies import Alternatives, ErrorPrefix
from .keyspace import MAX_AMOUNT, get_opening_options, make_create_command

EXPIRED = ErrorPrefix("EXPIRED")
CONFLICT = ErrorPrefix("CONFLICT")


def parse_transfer(command):
    """Returns (the fields of the transfer's map that the command determines, its legs)."""
    name, _, *arguments = command
    row = {"debit": None, "credit": None, "amount": None, "payload": None}
    if arguments[-1] == b"FORCE":
        row["forced"], arguments = 1, arguments[:-1]
    if arguments[-2] == b"PAYLOAD":
        row["payload"], arguments = arguments[-1], arguments[:-2]
    elif name == b"TRANSFER" and len(arguments) == 4:
        row["payload"] = arguments.pop()
    if name == b"TRANSFER.RETURN":
        return {**row, "original": arguments[0], "amount": arguments[1]}, []
    if name == b"TRANSFER.RESERVE":
        row["deadline"], arguments = arguments[-1], arguments[:3]
    legs = list(zip(arguments[::3], arguments[1::3], arguments[2::3]))
    maps = [dict(zip(("debit", "credit", "amount"), leg)) for leg in legs]
    return {**row, **(maps[0] if len(legs) == 1 else {"legs": maps})}, legs


def format_outcome(row, position):
    if row["status"] == b"voided":
        return ErrorPrefix("DECLINED voided")
    return ErrorReply("DECLINED " + row["reason"].decode()) if "reason" in row else position


def find_decline_reason(accounts, leg, leg_label, is_forced, is_reservation):
    def format_reason(reason, is_debit):
        side, name = ("debit", debit) if is_debit else ("credit", credit)
        return f"{reason}: {leg_label}{side} account '{name.decode()}'"

    debit, credit, amount = leg
    payer, payee = accounts[debit], accounts[credit]
    if payer is None or payee is None:
        return format_reason("unknown account", payer is None)
    currencies = [f"'{item['currency'].decode()}'" if "currency" in item else "none"
                  for item in (payer, payee)]
    if currencies[0] != currencies[1]:
        return f"currency mismatch: {leg_label}{currencies[0]} and {currencies[1]}"
    if not is_forced and ("debits_blocked" in payer or "credits_blocked" in payee):
        return format_reason("blocked", "debits_blocked" in payer)
    if debit == credit and not is_reservation:
        return None
    if payer["balance"] - payer["reserved"] - amount < -payer["overdraft"]:
        return format_reason("insufficient funds", True)
    if (payer["reserved"] if is_reservation else payee["balance"]) + amount > MAX_AMOUNT:
        return format_reason("overflow", is_reservation)
    return None


def format_ended_reservation(end, position, is_settlement, payload):
    """Returns the reply to TRANSFER.SETTLE or TRANSFER.RELEASE for the reservation whose map is `end`."""
    if end["state"] == b"expired":
        return ErrorReply("DECLINED expired") if is_settlement else position
    is_equal = payload == end["payload"]
    repeated_reply = position if is_equal else CONFLICT
    if end["state"] == b"settled":
        return repeated_reply if is_settlement else ErrorReply("DECLINED already settled")
    reply = ErrorReply("DECLINED released") if is_settlement else repeated_reply
    if b"full" not in end["credit"] and end["amount"] < 2**62:
        return reply
    # The feed does not show whether a settlement that overflowed has released it.
    overflow_reply = ErrorPrefix("DECLINED overflow") if is_equal else CONFLICT
    return Alternatives((reply, overflow_reply if is_settlement else position))


class LedgerModel:
    """Executes one transaction on the state `index` of `log`, at the log time `time_us`."""

    def __init__(self, log, index, time_us):
        self.log, self.index, self.time_us = log, index, time_us
        is_last = index == len(log.transactions)
        self.position = b"beyond the log" if is_last else log.get_transaction(index + 1).position
        self.changes, self.read_keys = {}, set()
        self.entries = []  # (account, entry of ACCOUNT.HISTORY without its sequence).
        self.is_retry = True  # Every write so far has repeated a decided id.

    def get_version(self, space, name):
        if (space, name) in self.changes:
            return self.changes[space, name], self.position
        self.read_keys.add((space, name))
        return self.log.get_version((space, name), self.index)

    def get_value(self, space, name):
        return self.get_version(space, name)[0]

    def get_map(self, space, name):
        value, position = self.get_version(space, name)
        return value and {**value, "position": position}

    def move_money(self, accounts, transfer_id, leg_number, leg):
        """Changes `accounts`, and returns the new entries."""
        debit, credit, amount = leg
        sides, entries = [(debit, credit, -amount), (credit, debit, amount)], []
        if accounts[debit]["balance"] - amount < -MAX_AMOUNT:  # Only a leg from an account to itself.
            sides.reverse()
        for name, counterparty, change in sides:
            accounts[name] = {**accounts[name], "balance": accounts[name]["balance"] + change}
            if "history" in accounts[name]:
                entries.append((name, {
                    "position": self.position, "time": self.time_us, "id": transfer_id, "leg": leg_number,
                    "counterparty": counterparty, "amount": change, "balance": accounts[name]["balance"]}))
        return entries

    def store_accounts(self, accounts):
        self.changes.update({("account", name): account for name, account in accounts.items()})

    def book_legs(self, transfer_id, legs, is_forced=False, is_reservation=False):
        """Returns the reason of a decline, or None."""
        accounts, entries = {name: self.get_value("account", name) for leg in legs for name in leg[:2]}, []
        for number, leg in enumerate(legs, 1):
            leg_label = f"leg {number}, " if len(legs) > 1 else ""
            if reason := find_decline_reason(accounts, leg, leg_label, is_forced, is_reservation):
                return reason
            if is_reservation:
                payer = accounts[leg[0]]
                accounts = {leg[0]: {**payer, "reserved": payer["reserved"] + leg[2]}}
            else:
                entries += self.move_money(accounts, transfer_id, number, leg)
        self.store_accounts(accounts)
        self.entries += entries
        return None

    def book_return(self, transfer_id, row):
        """Adds the accounts to `row`. Returns the reason of a decline, or None."""
        original, end = (self.get_value(space, row["original"]) for space in ("transfer", "reservation"))
        has_moved_money = original["status"] == b"committed" or (end and end["state"] == b"settled")
        if "original" in original or "legs" in original or not has_moved_money:
            return "not returnable"
        row.update(debit=original["credit"], credit=original["debit"])
        returned_amount = self.get_value("returned", row["original"]) or 0
        if row["amount"] > original["amount"] - returned_amount:
            return f"exceeds original: {original['amount'] - returned_amount} remain"
        reason = self.book_legs(transfer_id, [(row["debit"], row["credit"], row["amount"])])
        if reason is None:
            self.changes["returned", row["original"]] = returned_amount + row["amount"]
        return reason

    def execute_transfer(self, command, is_late):
        transfer_id, (row, legs) = command[1], parse_transfer(command)
        first, position = self.get_version("transfer", transfer_id)
        if first:
            names = ["original", "amount", "payload", "deadline", "legs"]
            names += [] if "original" in row else ["debit", "credit"]
            is_equal = all(first.get(name) == row.get(name) for name in names)
            return format_outcome(first, position) if is_equal or first["status"] == b"voided" else CONFLICT
        self.is_retry = False
        if is_late or ("deadline" in row and self.time_us >= row["deadline"] * 1000):
            reason = "expired"
        elif "original" not in row:
            reason = self.book_legs(transfer_id, legs, "forced" in row, "deadline" in row)
        elif self.get_value("transfer", row["original"]):
            reason = self.book_return(transfer_id, row)
        else:
            return ErrorPrefix("ERR unknown transfer")
        row.update(status=b"reserved" if "deadline" in row else b"committed", time=self.time_us)
        if reason:
            row.update(status=b"declined", reason=reason.encode())
        self.changes["transfer", transfer_id] = row
        return format_outcome(row, self.position)

    def void_id(self, transfer_id):
        self.changes["transfer", transfer_id] = {"status": b"voided", "debit": None, "credit": None,
                                                 "amount": None, "payload": None, "time": self.time_us}

    def resolve_transfer(self, command, is_late):
        if self.get_value("transfer", command[1]) is None:
            self.is_retry = False
            if is_late:
                return EXPIRED
            self.void_id(command[1])
        return self.get_map("transfer", command[1])

    def end_open_reservation(self, reservation_id, row, is_settlement, payload):
        debit, credit, amount = leg = row["debit"], row["credit"], row["amount"]
        reply, state, payer = self.position, b"released", self.get_value("account", debit)
        accounts = {debit: {**payer, "reserved": payer["reserved"] - amount}}
        if self.time_us >= row["deadline"] * 1000:
            state, payload = b"expired", None
            reply = ErrorReply("DECLINED expired") if is_settlement else reply
        elif is_settlement:
            payee = self.get_value("account", credit)
            if debit != credit and payee["balance"] + amount > MAX_AMOUNT:
                reply = ErrorPrefix("DECLINED overflow")
            else:
                state = b"settled"
                accounts.setdefault(credit, payee)
                self.entries += self.move_money(accounts, reservation_id, 1, leg)
        self.store_accounts(accounts)
        self.changes["reservation", reservation_id] = {
            "state": state, "deadline": row["deadline"], "debit": debit, "credit": credit, "amount": amount,
            "payload": payload, "time": self.time_us}
        return reply

    def end_reservation(self, command, is_late):
        reservation_id, payload = command[1], command[3] if len(command) > 2 else None
        is_settlement = command[0] == b"TRANSFER.SETTLE"
        end, position = self.get_version("reservation", reservation_id)
        if end:
            return format_ended_reservation(end, position, is_settlement, payload)
        row, position = self.get_version("transfer", reservation_id)
        if row and row["status"] == b"voided":
            return format_outcome(row, position) if is_settlement else position
        if row and row["status"] != b"reserved":
            return format_outcome(row, position) if "deadline" in row else CONFLICT
        self.is_retry = False
        if is_late:
            return EXPIRED
        if row:
            return self.end_open_reservation(reservation_id, row, is_settlement, payload)
        if is_settlement:
            return ErrorPrefix("ERR unknown reservation")
        self.void_id(reservation_id)
        return self.position

    def create_account(self, command, is_late):
        key = ("account", command[1])
        if self.get_value(*key):
            if command != make_create_command(command[1]):
                return CONFLICT
            if self.log.get_version(key, self.index)[0] is None:
                return self.position
            return self.log.get_transaction(self.log.change_indexes[key][0]).position
        self.is_retry = False
        if is_late:
            return EXPIRED
        _, overdraft, currency, has_history = get_opening_options(command[1])
        self.changes[key] = {"balance": command[3], "overdraft": overdraft, "version": 0, "reserved": 0,
                             **({"currency": currency} if currency else {}),
                             **({"history": 1} if has_history else {})}
        return self.position

    def update_account(self, command):
        if (account := self.get_value("account", command[1])) is None:
            return ErrorPrefix("ERR unknown account")
        arguments = [argument for argument in command[2:] if argument != b"HISTORY"]
        options = dict(zip(arguments[::2], arguments[1::2]))
        if options.get(b"IFVERSION", account["version"]) != account["version"]:
            return CONFLICT
        account = {**account, "overdraft": options[b"OVERDRAFT"], "version": account["version"] + 1,
                   **({"history": 1} if b"HISTORY" in command else {})}
        for option, name in ((b"DEBITS", "debits_blocked"), (b"CREDITS", "credits_blocked")):
            if options.get(option) == b"BLOCKED":
                account[name] = 1
            elif option in options:
                account.pop(name, None)
        self.changes["account", command[1]] = account
        return self.position

    def get_reservation(self, reservation_id):
        end, row = self.get_map("reservation", reservation_id), self.get_map("transfer", reservation_id)
        if end or not row or row["status"] != b"reserved":
            return end
        return {"state": b"open", "payload": None,
                **{name: row[name] for name in ("deadline", "debit", "credit", "amount", "time", "position")}}

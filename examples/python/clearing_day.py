"""Usage: clearing_day.py DAY

Runs one day of an instant payment scheme for three banks. DAY must be new, because it is part of each id.
The net settlement needs the role admin.
"""

import sys
import time
from typing import Any

import redis

from client import connect_gateway, parse_map

BANKS = ("north", "south", "west")
NET_DEBIT_CAP = 1000
PAYMENT_TIMEOUT_MS = 3000

if len(sys.argv) != 2:
    sys.exit(__doc__)
day = sys.argv[1]
ledger = connect_gateway()


def get_position_account(bank: str) -> str:
    """A bank's payments of the day accumulate here. The net settlement returns the balance to 0."""
    return f"{day}:position:{bank}"


def read_account(account: str, *options: Any) -> dict[str, Any]:
    return parse_map(ledger.execute_command("ACCOUNT.GET", account, *options))


def send_payment(name: str, payer: str, payee: str, amount: int, answer: str | None) -> None:
    """`answer` is the payee bank's: SETTLE, RELEASE, or None if it never answers."""
    payment_id = f"{day}:{name}"
    deadline_ms = time.time_ns() // 1_000_000 + PAYMENT_TIMEOUT_MS
    try:
        ledger.execute_command("TRANSFER.RESERVE", payment_id, get_position_account(payer),
                               get_position_account(payee), amount, "DEADLINE", deadline_ms)
        if answer:
            ledger.execute_command(f"TRANSFER.{answer}", payment_id)
        print(f"{name}: {parse_map(ledger.execute_command('RESERVATION.GET', payment_id))['state'].decode()}")
    except redis.ResponseError as error:
        if not str(error).startswith("DECLINED"):
            raise
        print(f"{name}: {error}")


def cut_off() -> None:
    """Blocks every account at one position. Payments that were reserved before it may still settle."""
    transaction = ledger.pipeline(transaction=True)
    for bank in BANKS:
        transaction.execute_command("ACCOUNT.UPDATE", get_position_account(bank),
                                    "DEBITS", "BLOCKED", "CREDITS", "BLOCKED")
    transaction.execute()
    while any(read_account(get_position_account(bank))["reserved"] for bank in BANKS):
        time.sleep(0.1)


def settle_positions() -> bytes:
    """Moves each net position to or from the bank's own account, all or nothing."""
    legs = []
    for bank in BANKS:
        account = get_position_account(bank)
        if balance := read_account(account)["balance"]:
            legs += [account, bank, balance] if balance > 0 else [bank, account, -balance]
    position: bytes = ledger.execute_command("TRANSFER.BATCH", f"{day}:net", *legs, "FORCE")
    return position


def print_statement(account: str, end_position: bytes) -> None:
    """With UNTIL, each page is final, so a failover between two pages changes nothing."""
    print(f"statement of {account}")
    sequence = 1
    while sequence is not None:
        _, entries, sequence = ledger.execute_command("ACCOUNT.HISTORY", account, "UNTIL", end_position,
                                                      "FROM", sequence, "COUNT", 1000)
        for entry in map(parse_map, entries):
            print(f"  {entry['id'].decode()} {entry['amount']:+} = {entry['balance']}")


def run_day() -> None:
    for bank in BANKS:
        # On a later day, the first command is a retry and changes nothing.
        ledger.execute_command("ACCOUNT.CREATE", bank, "BALANCE", 10_000, "CURRENCY", "EUR")
        ledger.execute_command("ACCOUNT.CREATE", get_position_account(bank), "OVERDRAFT", NET_DEBIT_CAP,
                               "CURRENCY", "EUR", "HISTORY")
    send_payment("rent", "north", "south", 700, "SETTLE")
    send_payment("car", "north", "west", 400, "SETTLE")
    send_payment("invoice", "west", "north", 250, "SETTLE")
    send_payment("wrong-payee", "south", "west", 90, "RELEASE")
    send_payment("unanswered", "south", "north", 60, None)
    ledger.execute_command("TRANSFER.RETURN", f"{day}:refund", f"{day}:rent", 100)

    ledger.execute_command("ACCOUNT.UPDATE", get_position_account("west"), "DEBITS", "BLOCKED")
    send_payment("after-default", "west", "south", 10, "SETTLE")

    cut_off()
    reservation = parse_map(ledger.execute_command("RESERVATION.GET", f"{day}:unanswered"))
    print(f"unanswered: {reservation['state'].decode()}")
    send_payment("after-cut-off", "south", "north", 10, "SETTLE")

    end_position = settle_positions()
    for bank in BANKS:
        print_statement(get_position_account(bank), end_position)
        print(f"{bank} has {read_account(bank)['balance']}")


run_day()

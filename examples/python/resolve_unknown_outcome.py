"""Usage: resolve_unknown_outcome.py ID DEBIT CREDIT AMOUNT

For a payment with a deadline. BEFORE declines the transfer if it is logged late. If the attempt fails, as in
an outage beyond the gateway's hold_timeout, TRANSFER.RESOLVE gives the final answer: it voids an absent id.
TRANSFER.GET would not do, because a delayed request can land after it has found nothing.
"""

import sys
import time
from typing import Any

import redis

from client import connect_gateway, parse_map

DEADLINE_SECONDS = 20

if len(sys.argv) != 5:
    sys.exit(__doc__)
transfer_id, debit, credit, amount = sys.argv[1:]
client = connect_gateway()
transfer = ("TRANSFER", transfer_id, debit, credit, amount)


def is_final(error: redis.RedisError) -> bool:
    is_transient = str(error).startswith(("UNKNOWN", "NOQUORUM", "BUSY", "TRYAGAIN"))
    return isinstance(error, (redis.ResponseError, redis.AuthenticationError)) and not is_transient


def run_until_final(*command: str) -> Any:
    while True:
        try:
            return client.execute_command(*command)
        except redis.RedisError as error:
            if is_final(error):
                raise
        time.sleep(0.1)


def attempt_transfer() -> str:
    try:
        client.execute_command("BEFORE", int(1000 * (time.time() + DEADLINE_SECONDS)), *transfer)
        return "committed"
    except redis.RedisError as error:
        if is_final(error):
            raise
        print(f"resolving after: {error}", file=sys.stderr)
    if parse_map(run_until_final("TRANSFER.RESOLVE", transfer_id))["status"] == b"voided":
        return "voided"
    # The id is decided, so this moves no money. It fails with CONFLICT if the id belongs to another payment.
    run_until_final(*transfer)
    return "committed"


try:
    print(attempt_transfer())
except redis.ResponseError as error:
    if not str(error).startswith("DECLINED"):
        raise
    print("declined")

"""Usage: resolve_unknown_outcome.py ID DEBIT CREDIT AMOUNT

For a payment with a deadline: one attempt, and after UNKNOWN or a timeout, a final answer instead of a
retry. TRANSFER.GET would not do, because a delayed request can land after it has found nothing.
TRANSFER.RESOLVE voids an absent id.
"""

import sys

import redis

from client import connect_primary, is_retryable, parse_map, run_with_retry

if len(sys.argv) != 5:
    sys.exit(__doc__)
transfer_id, debit, credit, amount = sys.argv[1:]
primary = connect_primary()
transfer = ("TRANSFER", transfer_id, debit, credit, amount)


def resolve_outcome() -> str:
    if parse_map(run_with_retry(primary, "TRANSFER.RESOLVE", transfer_id))["status"] == b"voided":
        return "voided"
    # The id is decided, so this moves no money. It fails with CONFLICT if the id belongs to another payment.
    run_with_retry(primary, *transfer)
    return "committed"


def attempt_transfer() -> str:
    try:
        primary.execute_command(*transfer)
        return "committed"
    except redis.RedisError as error:
        if not is_retryable(error):
            raise
        print(f"resolving after: {error}", file=sys.stderr)
    return resolve_outcome()


try:
    print(attempt_transfer())
except redis.ResponseError as error:
    if not str(error).startswith("DECLINED"):
        raise
    print("declined")

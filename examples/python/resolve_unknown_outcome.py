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
try:
    primary.execute_command("TRANSFER", transfer_id, debit, credit, amount)
    print("committed")
except redis.RedisError as error:
    if str(error).startswith("DECLINED"):
        print("declined")
    elif is_retryable(error):
        print(f"resolving after: {error}", file=sys.stderr)
        print(parse_map(run_with_retry(primary, "TRANSFER.RESOLVE", transfer_id))["status"].decode())
    else:
        raise

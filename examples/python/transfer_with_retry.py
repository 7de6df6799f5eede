"""Usage: transfer_with_retry.py ID DEBIT CREDIT AMOUNT

Every attempt has the same id, so the money moves once, whatever fails in between.
"""

import sys

import redis

from client import connect_primary, run_with_retry

if len(sys.argv) != 5:
    sys.exit(__doc__)
transfer_id, debit, credit, amount = sys.argv[1:]
try:
    position = run_with_retry(connect_primary(), "TRANSFER", transfer_id, debit, credit, amount)
    print("committed at", position.decode())
except redis.ResponseError as error:
    if not str(error).startswith("DECLINED"):
        raise
    print(error)  # As final as a commit.

"""Usage: transfer.py ID DEBIT CREDIT AMOUNT

The gateway resends the transfer through a failover. If this program fails instead, run it again with the same
id: the money moves once.
"""

import sys

import redis

from client import connect_gateway

if len(sys.argv) != 5:
    sys.exit(__doc__)
transfer_id, debit, credit, amount = sys.argv[1:]
try:
    position = connect_gateway().execute_command("TRANSFER", transfer_id, debit, credit, amount)
    print("committed at", position.decode())
except redis.ResponseError as error:
    if not str(error).startswith("DECLINED"):
        raise
    print(error)  # As final as a commit.

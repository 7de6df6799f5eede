"""Usage: raise_overdraft.py ACCOUNT AMOUNT

Reads an account and updates it. IFVERSION refuses the update if another came first, so neither a concurrent
program nor a delayed copy of this write can undo a newer overdraft.
"""

import sys

import redis

from client import connect_gateway, parse_map

if len(sys.argv) != 3:
    sys.exit(__doc__)
account_id, amount = sys.argv[1], int(sys.argv[2])
client = connect_gateway()
while True:
    account = parse_map(client.execute_command("ACCOUNT.GET", account_id))
    overdraft = account["overdraft"] + amount
    try:
        client.execute_command("ACCOUNT.UPDATE", account_id, "OVERDRAFT", overdraft,
                               "IFVERSION", account["version"])
        break
    except redis.ResponseError as error:
        if not str(error).startswith("CONFLICT"):
            raise
print(f"{account_id} has an overdraft of {overdraft}")

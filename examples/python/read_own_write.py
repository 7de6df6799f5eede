"""Usage: read_own_write.py ID DEBIT CREDIT AMOUNT

Reads the credited balance on a standby. AFTER makes the standby wait until it has the transfer.
"""

import sys

import redis

from client import connect_primary, connect_standby, is_retryable, parse_map, run_with_retry

if len(sys.argv) != 5:
    sys.exit(__doc__)
transfer_id, debit, credit, amount = sys.argv[1:]
primary, standby = connect_primary(), connect_standby()

position = run_with_retry(primary, "TRANSFER", transfer_id, debit, credit, amount)
read_command = ("AFTER", position, "ACCOUNT.GET", credit)
try:
    source, account = "standby", standby.execute_command(*read_command)
except redis.RedisError as error:
    if not is_retryable(error):
        raise
    source, account = "primary", run_with_retry(primary, *read_command)  # The standby lags or is down.
print(f"{credit} has {parse_map(account)['balance']} on the {source}")

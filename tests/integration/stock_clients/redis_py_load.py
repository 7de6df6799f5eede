"""Usage: redis_py_load.py ACCOUNT. See test_stock_clients.py. Needs examples/python in $PYTHONPATH."""

import itertools
import select
import sys

from client import connect_primary, run_with_retry

account = sys.argv[1]
primary = connect_primary()
for number in itertools.count():
    transfer_id = f"{account}-{number}"
    position = run_with_retry(primary, "TRANSFER", transfer_id, "source", account, 1)
    print(transfer_id, position.decode(), flush=True)
    if select.select([sys.stdin], [], [], 0.005)[0]:
        break

"""Usage: read_own_write.py ID DEBIT CREDIT AMOUNT

Reads the credited balance on another connection, as another program could. The gateway sends an AFTER read to
a standby that has the transfer, or else to the primary.
"""

import sys

from client import connect_gateway, parse_map

if len(sys.argv) != 5:
    sys.exit(__doc__)
transfer_id, debit, credit, amount = sys.argv[1:]
writer, reader = connect_gateway(), connect_gateway()

position = writer.execute_command("TRANSFER", transfer_id, debit, credit, amount)
account = parse_map(reader.execute_command("AFTER", position, "ACCOUNT.GET", credit))
print(f"{credit} has {account['balance']}")

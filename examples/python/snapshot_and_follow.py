"""Usage: snapshot_and_follow.py DATABASE_FILE

Copies an end-of-day snapshot of the accounts into SQLite, and then adds every later transfer to a statement.
Each row is stored in one SQLite transaction with its position, so after a crash of this program or a
failover, no transfer is missed or repeated.
"""

import sqlite3
import sys

from client import connect_gateway, parse_map

if len(sys.argv) != 2:
    sys.exit(__doc__)
client = connect_gateway()
database = sqlite3.connect(sys.argv[1])
database.executescript("""
    CREATE TABLE IF NOT EXISTS snapshot (account BLOB, balance INTEGER);
    CREATE TABLE IF NOT EXISTS statement (id BLOB, debit BLOB, credit BLOB, amount INTEGER);
    CREATE TABLE IF NOT EXISTS progress (position TEXT);
""")


def store_snapshot() -> None:
    """Raises if the node that has the cursor fails. Nothing is stored then, so run the program again."""
    cursor = "0"
    while True:
        next_cursor, position, accounts = client.execute_command("ACCOUNT.SCAN", cursor, "COUNT", 1000)
        database.executemany("INSERT INTO snapshot VALUES (:id, :balance)", map(parse_map, accounts))
        cursor = next_cursor.decode()
        if cursor == "0":
            database.execute("INSERT INTO progress VALUES (?)", [position.decode()])
            return


def store_next_transactions() -> None:
    (position,) = database.execute("SELECT position FROM progress").fetchone()
    for transaction in map(parse_map, client.execute_command("LOG.READ", position, "BLOCK", 1000)):
        for change in map(parse_map, transaction["changes"]):
            if change.get("status") != b"committed" and change.get("state") != b"settled":
                continue
            for leg in map(parse_map, change["legs"]) if "legs" in change else [change]:
                database.execute("INSERT INTO statement VALUES (?, ?, ?, ?)",
                                 [change["id"], leg["debit"], leg["credit"], leg["amount"]])
        database.execute("UPDATE progress SET position = ?", [transaction["position"].decode()])


if not database.execute("SELECT position FROM progress").fetchone():
    with database:
        store_snapshot()
print("following the log", flush=True)
while True:
    with database:
        store_next_transactions()

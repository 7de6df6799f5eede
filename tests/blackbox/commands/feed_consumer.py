"""Records the change feed, which is the serial order that the checker tests."""

import random
import time

from tests.integration.support.cluster import NODES
from tests.integration.support.resp import ErrorReply, parse_map, parse_position

from .connection import DigestingConnection
from .history import GATEWAYS
from .keyspace import PREFIX


def is_recorded(transaction):
    changes = map(parse_map, parse_map(transaction)["changes"])
    return any(PREFIX in (change.get("id") or change["key"]) for change in changes)


def consume_feed(addresses, final_lsn):
    """Reads from random nodes and gateways until it has reached the shared value `final_lsn`.

    Returns (History.feed, History.feed_errors).
    """
    transactions, errors, position = [], [], b"0-0"

    def is_finished():
        return parse_position(position)[1] >= final_lsn.value

    while not is_finished():
        node, deadline = random.choice(NODES + GATEWAYS), time.time() + random.uniform(0.5, 2)
        try:
            with DigestingConnection(addresses[node], 1.5) as connection:
                while time.time() < deadline and not is_finished():
                    page = connection.run_command("LOG.READ", position, "COUNT", 2000, "BLOCK", 200)
                    if isinstance(page, ErrorReply):
                        errors.append((node, position, page))
                        break
                    transactions += filter(is_recorded, page)
                    position = parse_map(page[-1])["position"] if page else position
                    time.sleep(0.01)
        except OSError:
            pass
        time.sleep(0.02)
    return transactions, errors

"""The recorder's connections, and the lookup of the primary."""

import hashlib
import random

from tests.integration.support.cluster import NODES
from tests.integration.support.directories import MONITORS
from tests.integration.support.resp import Connection, parse_map

MAX_RECORDED_BYTES = 200


def digest_value(value):
    """Replaces a long string by its length and hash."""
    if isinstance(value, bytes) and len(value) > MAX_RECORDED_BYTES:
        return b"#%d:%b" % (len(value), hashlib.md5(value).hexdigest().encode())
    return value


def convert_map(reply):
    """Returns a new dict for a map of either protocol."""
    return dict(reply) if isinstance(reply, dict) else parse_map(reply)


class DigestingConnection(Connection):
    """Applies digest_value to each string of a reply, and rejects the types of the other protocol."""

    def __init__(self, address, timeout):
        super().__init__(address, timeout)
        self.protocol = 2

    def select_resp3(self):
        self.protocol = 3
        if not isinstance(reply := self.run_command("HELLO", 3), dict):
            raise ConnectionError(f"HELLO 3 got {reply!r}")

    def read_line(self):
        line = super().read_line()
        is_foreign = line in (b"$-1", b"*-1") if self.protocol == 3 else line[:1] not in b"+-:$*"
        assert not is_foreign, f"line={line[:60]!r} is invalid for protocol={self.protocol}"
        return line

    def read_reply(self):
        return digest_value(super().read_reply())


def try_command(address, *arguments, timeout=1.5):
    """Returns the reply, or None if the connection fails."""
    try:
        with Connection(address, timeout) as connection:
            return connection.run_command(*arguments)
    except OSError:
        return None


def find_primary(addresses):
    """Returns the node that a monitor names, or None."""
    for monitor in random.sample(MONITORS, len(MONITORS)):
        reply = try_command(addresses[monitor], "SENTINEL", "GET-MASTER-ADDR-BY-NAME", "sitelog", timeout=0.4)
        if isinstance(reply, list):
            return next(name for name in NODES if addresses[name] == b":".join(reply).decode())
    return None

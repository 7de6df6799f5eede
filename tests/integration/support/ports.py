"""Port ranges that concurrent test processes do not share."""

import contextlib
import socket

RANGE_SIZE = 400  # 16 nodes in 4 sites use 350 ports.
BASE_PORTS = range(10000, 24000, RANGE_SIZE)


def _is_port_free(port):
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


@contextlib.contextmanager
def reserve_port_range():
    """Yields the first port of a free range. A listener on its last port is the reservation."""
    for base_port in BASE_PORTS:
        last_port = base_port + RANGE_SIZE - 1
        try:
            reservation = socket.create_server(("127.0.0.1", last_port))
        except OSError:
            continue
        with reservation:
            if all(_is_port_free(port) for port in range(base_port, last_port)):
                yield base_port
                return
    raise RuntimeError(f"no {RANGE_SIZE} consecutive ports are free in {BASE_PORTS}")

"""Records the partitions and power losses that are injected from outside, by heartbeats between the hosts.

It asks no process of the cluster, so the checker can use the result as evidence against them.
"""

import json
import socket
import time
from contextlib import suppress
from pathlib import Path
from threading import Thread

from ..history import ClockOffset, HistoryWriter, Silence, measure_clock_offset

HEARTBEAT_SECONDS = 0.05
MINIMUM_SILENCE_SECONDS = 0.5


def send_heartbeats(name: str, addresses: list[str], port: int) -> None:
    """Uses no file, so a slow disk does not look like a cut."""
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.setblocking(False)
    while True:
        for address in addresses:
            with suppress(OSError):
                udp_socket.sendto(json.dumps([name, time.time()]).encode(), (address, port))
        time.sleep(HEARTBEAT_SECONDS)


def record_silences(name: str, host_addresses: dict[str, str], port: int, history_directory: Path) -> None:
    """Never returns. A host also sends to itself, and so finds its own outage after a restart."""
    writer = HistoryWriter(history_directory, f"silences-{name}")
    writer.append_record(ClockOffset())
    state_file = history_directory / f"heartbeats-{name}.json"
    send_times: dict[str, float] = json.loads(state_file.read_text()) if state_file.exists() else {}
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind((host_addresses[name], port))
    udp_socket.setblocking(False)
    Thread(target=send_heartbeats, args=(name, list(host_addresses.values()), port), daemon=True).start()
    while True:
        with suppress(BlockingIOError):
            while True:
                source, send_time = json.loads(udp_socket.recv(1024))
                previous_time, offset = send_times.get(source, send_time), measure_clock_offset()
                if send_time - previous_time > MINIMUM_SILENCE_SECONDS:
                    writer.append_record(Silence(source, name, previous_time - offset, send_time - offset))
                send_times[source] = max(previous_time, send_time)
        state_file.with_suffix(".new").write_text(json.dumps(send_times))
        state_file.with_suffix(".new").rename(state_file)
        time.sleep(HEARTBEAT_SECONDS)

"""A moderate transfer load that follows failovers, retries by id and remembers every confirmation."""

import collections
import dataclasses
import itertools
import random
import threading
import time

from .polling import RECOVERY_TIMEOUT, wait_until
from .resp import Connection, encode_command, get_error_code, is_position, parse_map, parse_position

ACCOUNTS = [f"load{index}" for index in range(20)]
OPENING_BALANCE = 10**12
PAYLOAD_BYTES = 1850
# At most 400 transfers/s, or 0.8 MB/s of log.
WORKER_COUNT = 4
BATCH_SIZE = 5
BATCH_INTERVAL = 0.05
REQUEST_TIMEOUT = 2
RETRYABLE_CODES = {"NOQUORUM", "BUSY", "READONLY", "UNKNOWN", "LOADING"}


@dataclasses.dataclass
class Transfer:
    id: str
    debit: str
    credit: str
    amount: int
    payload: bytes
    first_send_time: float
    position: bytes = None  # Set on confirmation.
    confirmation_time: float = None

    def encode(self):
        return encode_command("TRANSFER", self.id, self.debit, self.credit, self.amount, self.payload)


class Load:
    def __init__(self, cluster):
        self._cluster = cluster
        self._monitor_addresses = [cluster.get_address(name) for name in cluster.list_running("monitor")]
        self.confirmed_transfers = []
        self._failures = []
        self._is_draining = False
        self._is_cancelled = False
        replies = cluster.connect_primary().run_pipeline(
            [("ACCOUNT.CREATE", account, "BALANCE", OPENING_BALANCE) for account in ACCOUNTS])
        assert all(map(is_position, replies)), replies
        self._primary_address = cluster.get_address(cluster.get_status()["primary"])
        self._threads = [threading.Thread(target=self._run_worker, args=(index,), daemon=True)
                         for index in range(WORKER_COUNT)]
        for thread in self._threads:
            thread.start()

    def count_confirmations(self, sent_after):
        """Counts the confirmed transfers that were first sent after the time.monotonic() `sent_after`."""
        assert not self._failures, self._failures
        return sum(transfer.first_send_time > sent_after for transfer in self.confirmed_transfers)

    def wait_for_confirmations(self, count=50, timeout=RECOVERY_TIMEOUT):
        """Waits until `count` transfers that are first sent from now on are confirmed."""
        start_time = time.monotonic()
        wait_until(lambda: self.count_confirmations(start_time) >= count,
                   f"{count} new transfers are confirmed", timeout)

    def assert_writes_flow(self, seconds):
        """Fails if confirmations stop for as long as the failure timeout during the next `seconds`."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.wait_for_confirmations(count=1, timeout=5)

    def assert_writes_blocked(self, seconds):
        """Fails if any running node confirms a new write during the next `seconds`."""
        start_time = time.monotonic()
        probes = []
        while time.monotonic() < start_time + seconds:
            for name in self._cluster.list_running("node"):
                probes.append((name, self._cluster.open_connection(name)))
                probes[-1][1].send_command("SET", "probe", name)
            time.sleep(1)
        for name, connection in probes:
            with connection:
                reply = read_available_reply(connection)
            assert reply is None or get_error_code(reply) in RETRYABLE_CODES, f"{name} answered {reply!r}"
        assert self.count_confirmations(start_time) == 0

    def assert_readable(self, name):
        """Reads every transfer that is confirmed so far from the node `name`."""
        transfers = list(self.confirmed_transfers)
        assert transfers
        connection = self._cluster.open_connection(name)
        # A standby redirects a read whose position it has not replayed within `read_timeout`.
        last_transfer = max(transfers, key=lambda transfer: parse_position(transfer.position))
        wait_until(lambda: get_error_code(connection.run_command(
            "AFTER", last_transfer.position, "ACCOUNT.GET", last_transfer.debit)) != "REDIRECT",
            f"{name} has replayed {last_transfer.position}")
        replies = connection.run_pipeline(
            [("AFTER", transfer.position, "TRANSFER.GET", transfer.id) for transfer in transfers])
        for transfer, reply in zip(transfers, replies):
            assert isinstance(reply, list), f"{name} answered {reply!r} for the confirmed {transfer.id}"
            expected_fields = {"status": b"committed", "debit": transfer.debit.encode(),
                               "credit": transfer.credit.encode(), "amount": transfer.amount,
                               "payload": transfer.payload, "position": transfer.position}
            assert expected_fields.items() <= parse_map(reply).items(), transfer.id

    def finish_and_verify(self):
        """Retries the open transfers until they are confirmed, then checks all data and all replicas."""
        self.wait_for_confirmations()
        self._is_draining = True
        wait_until(lambda: not any(thread.is_alive() for thread in self._threads),
                   "every transfer is confirmed")
        assert not self._failures, self._failures
        primary = self._cluster.wait_until_healthy()["primary"]
        self.assert_readable(primary)
        balances = collections.Counter(dict.fromkeys(ACCOUNTS, OPENING_BALANCE))
        for transfer in self.confirmed_transfers:
            balances[transfer.debit] -= transfer.amount
            balances[transfer.credit] += transfer.amount
        connection = self._cluster.open_connection(primary)
        replies = connection.run_pipeline([("ACCOUNT.GET", name) for name in ACCOUNTS])
        assert {name: parse_map(reply)["balance"] for name, reply in zip(ACCOUNTS, replies)} == balances
        self._cluster.verify_replicas()

    def cancel(self):
        self._is_cancelled = True
        for thread in self._threads:
            thread.join()

    def _run_worker(self, worker_index):
        generator = random.Random(worker_index)
        ids = (f"load-{worker_index}-{number}" for number in itertools.count())
        monitor_addresses = itertools.cycle(self._monitor_addresses)
        connection = None
        open_transfers = []
        while not self._is_cancelled and (open_transfers or not self._is_draining):
            open_transfers = open_transfers or [
                Transfer(next(ids), *generator.sample(ACCOUNTS, 2), generator.randint(1, 1000),
                         generator.randbytes(PAYLOAD_BYTES), time.monotonic()) for _ in range(BATCH_SIZE)]
            try:
                connection = connection or Connection(self._primary_address, REQUEST_TIMEOUT)
                self._send_transfers(connection, open_transfers)
            except OSError:
                pass  # The transfers stay open.
            open_transfers = [transfer for transfer in open_transfers if transfer.position is None]
            if open_transfers:
                connection = connection and connection.close()
                self._discover_primary(next(monitor_addresses))
            time.sleep(BATCH_INTERVAL)
        if connection:
            connection.close()

    def _send_transfers(self, connection, transfers):
        connection.send_bytes(b"".join(transfer.encode() for transfer in transfers))
        for transfer in transfers:
            reply = connection.read_reply()
            if is_position(reply):
                transfer.position, transfer.confirmation_time = reply, time.monotonic()
                self.confirmed_transfers.append(transfer)
            elif get_error_code(reply) not in RETRYABLE_CODES:
                self._failures.append(f"{transfer.id} got {reply!r}")
                self._is_cancelled = True

    def _discover_primary(self, monitor_address):
        try:
            with Connection(monitor_address, timeout=0.5) as monitor:
                reply = monitor.run_command("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "sitelog")
        except OSError:
            return
        if isinstance(reply, list):
            self._primary_address = b":".join(reply).decode()


def read_available_reply(connection, timeout=0):
    """Returns None if the server has not answered or has closed the connection."""
    try:
        return connection.read_reply() if connection.is_readable(timeout) else None
    except ConnectionError:
        return None

"""A client that sends pipelines of generated operations, and records their replies."""

import random
import time

from tests.integration.support.cluster import NODES
from tests.integration.support.resp import encode_command, is_position

from .connection import DigestingConnection, convert_map, digest_value, find_primary
from .generator import OperationGenerator
from .history import GATEWAYS, HOLD_TIMEOUT, NO_REPLY, Operation

LONG_TIMEOUT = HOLD_TIMEOUT + 20
PIPELINE_DEPTHS = {"pipeline": [8, 30, 120], "payer": [1, 10, 60], "bulk": [1, 1, 6],
                   "writer": [1, 1, 3, 10], "reader": [1, 1, 3, 10]}
MAX_PAUSE_SECONDS = {"pipeline": 0.2, "payer": 0.1, "bulk": 0.5, "writer": 0.03, "reader": 0.03}


def list_wire_commands(operation):
    if operation.is_exec:
        return [[b"MULTI"], *operation.commands, [b"EXEC"]]
    prefix = [b"AFTER", operation.after_position] if operation.after_position else []
    return [prefix + operation.commands[0]]


class Client:
    """Has one connection at a time. `target` is "gateway", "primary", or "any" for a random node."""

    def __init__(self, number, role, target, addresses, observations, seed):
        self.role, self.target, self.addresses, self.observations = role, target, addresses, observations
        self.random = random.Random(f"{seed}/{number}")
        self.generator = OperationGenerator(number, role, observations, self.random)
        self.operations, self.connection = [], None

    def open_connection(self, node, timeout, protocol=2, is_readonly=False, sends_position=True):
        """With `sends_position`, a POSITION follows each operation."""
        self.close_connection()
        self.connection = DigestingConnection(self.addresses[node], timeout)
        self.node, self.connection_id, self.timeout = node, self.generator.make_token(), timeout
        self.is_readonly, self.sends_position = is_readonly, sends_position
        if protocol == 3:
            self.connection.select_resp3()
        if is_readonly and (reply := self.connection.run_command("READONLY")) != b"OK":
            raise ConnectionError(f"READONLY got {reply!r}")

    def open_random_connection(self):
        if self.target == "primary":
            if (node := find_primary(self.addresses)) is None:
                raise ConnectionError("no monitor names a primary")
        else:
            node = self.random.choice(GATEWAYS if self.target == "gateway" else NODES)
        timeout = self.random.choice([LONG_TIMEOUT] * 3 + [1] if node in GATEWAYS else [2, 12])
        is_readonly = self.random.random() < (0.1 if self.target == "primary" else 0.5)
        self.open_connection(node, timeout, self.random.choice([2, 3]), is_readonly,
                             self.random.random() < 0.6)
        if self.random.random() < 0.3:
            self.run_pipeline([Operation([[b"POSITION"]])])

    def close_connection(self):
        if self.connection:
            self.connection.close()
        self.connection = None

    def receive_replies(self, operation):
        if operation.is_exec:
            queue_replies = [self.connection.read_reply() for _ in range(len(operation.commands) + 1)]
            if any(reply not in (b"OK", b"QUEUED") for reply in queue_replies):
                operation.queue_replies = queue_replies
        operation.reply = self.connection.read_reply()
        operation.end_time = time.time()
        if self.sends_position and is_position(position := self.connection.read_reply()):
            operation.position = position

    def observe_reply(self, operation, is_last):
        name, reply = operation.commands[0][0], operation.reply
        if name == b"ACCOUNT.GET" and not operation.is_exec and isinstance(reply, (list, dict)):
            self.observations.versions[operation.commands[0][1]] = convert_map(reply)["version"]
        position = operation.position or (reply if name.startswith(b"TRANSFER") else None)
        if is_position(position) and (is_last or self.random.random() < 0.1):
            self.observations.publish_position(position)
            if self.random.random() < 0.05:
                self.observations.positions.append(position)

    def run_pipeline(self, operations):
        trailer = [[b"POSITION"]] if self.sends_position else []
        data = b"".join(encode_command(*command) for operation in operations
                        for command in list_wire_commands(operation) + trailer)
        start_time = time.time()
        for operation in operations:
            operation.commands = [list(map(digest_value, command)) for command in operation.commands]
            operation.node, operation.connection = self.node, self.connection_id
            operation.protocol, operation.is_readonly = self.connection.protocol, self.is_readonly
            operation.start_time, operation.sequence = start_time, len(self.operations)
            self.operations.append(operation)
        try:
            self.connection.send_bytes(data)
            for operation in operations:
                self.receive_replies(operation)
                self.observe_reply(operation, operation is operations[-1])
        except OSError as error:
            failed = next((item for item in operations if item.reply == NO_REPLY), operations[-1])
            failed.failure = (error, time.time(), self.timeout)
            raise

    def run_scan(self, operation):
        self.run_pipeline([operation])
        name, _, *options = operation.commands[0]
        page = operation.reply
        while isinstance(page, list):
            operation.pages.append(page)
            if page[0] == b"0":
                return
            time.sleep(self.random.choice([0, 0, 0, 0.02]))
            start_time = time.time()
            page = self.connection.run_command(name, page[0], *options)
            if not isinstance(page, list):
                operation.page_error = (page, start_time, time.time())

    def run_watch_transaction(self):
        operations = self.generator.make_watch_operations()
        if self.random.random() < 0.7:
            self.run_pipeline(operations[:2])
            time.sleep(self.random.choice([0, 0, 0.01, 0.5]))
            operations = operations[2:]
        self.run_pipeline(operations)

    def run_step(self):
        draw = self.random.random()
        if self.role == "writer" and self.target != "any" and draw < 0.1:
            self.run_watch_transaction()
        elif self.role in ("reader", "writer") and draw > 0.99:
            self.run_scan(self.generator.make_scan())
        else:
            after_probability = 0.6 if self.target == "any" else 0.2
            self.run_pipeline([self.generator.make_operation(self.sends_position, after_probability)
                               for _ in range(self.random.choice(PIPELINE_DEPTHS[self.role]))])

    def run_until_stopped(self, stop_event, pause_factor):
        reconnect_time = 0
        while not stop_event.is_set():
            try:
                if self.connection is None or time.time() > reconnect_time:
                    self.open_random_connection()
                    reconnect_time = time.time() + self.random.uniform(0.5, 4 if self.target == "any" else 20)
                self.run_step()
                if self.operations[-1].error_code in ("READONLY", "REDIRECT", "TRYAGAIN", "NOQUORUM"):
                    time.sleep(0.02)
                    if self.target == "primary" and self.random.random() < 0.3:
                        self.close_connection()
                time.sleep(self.random.random() * pause_factor * MAX_PAUSE_SECONDS[self.role])
            except OSError:
                self.close_connection()
                time.sleep(0.02)
        self.close_connection()

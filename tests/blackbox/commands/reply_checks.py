"""Checks that one serial order explains every reply, and that each transaction has one author.

The indexes of the replies must respect real time, and the order of each connection.
"""

import bisect
import collections
from dataclasses import dataclass, field

from tests.integration.support.resp import is_position, parse_position

from .command_model import CommandModel
from .history import NO_REPLY, READ_REFUSALS, WRITE_REFUSALS, Operation
from .range_reads import RangeReadChecker
from .serial_order import list_expired_ids, list_written_keys


@dataclass
class UnknownWrite:
    operation: Operation
    min_index: int
    # Through a gateway: the connection's later reads and its next logged write, which it must precede.
    successors: list[Operation] = field(default_factory=list)


@dataclass
class ConnectionState:
    index: int = 0  # The newest state that its replies have shown.
    position: tuple[int, int] = (0, 0)
    unknown_writes: list[UnknownWrite] = field(default_factory=list)  # Since its last logged write.


def is_past_read(operation):
    """Returns whether the answer is final, so that any node can give it."""
    name, *arguments = operation.commands[0]
    return name == b"LOG.POSITION" or b"UNTIL" in arguments or arguments[1:2] == [b"AT"]


def list_reported_positions(operation):
    """Returns the replies to POSITION, inside the transaction and behind the operation."""
    replies = operation.reply if operation.is_exec and isinstance(operation.reply, list) else []
    positions = [reply for command, reply in zip(operation.commands, replies) if command == [b"POSITION"]]
    return list(filter(is_position, [*positions, operation.position]))


class ReplyChecker:
    def __init__(self, history, order, verdict):
        self.history, self.order, self.log, self.verdict = history, order, order.log, verdict
        self.range_reads = RangeReadChecker(history, order, verdict)
        self.unknown_writes = []
        self._connections = collections.defaultdict(ConnectionState)
        self._indexes = {}  # By operation.
        self._end_times, self._seen_indexes = [0], [0]

    def check_replies(self):
        answered = [operation for operation in self.history.operations if operation.reply != NO_REPLY]
        for operation in sorted(answered, key=lambda operation: operation.end_time):
            connection = self._connections[operation.connection]
            index = self.check_operation(operation, connection)
            self.check_position_order(operation, connection)
            connection.index = max(connection.index, index)
            self._end_times.append(operation.end_time)
            self._seen_indexes.append(max(self._seen_indexes[-1], index))
        for operation in self.history.operations:
            if operation.reply == NO_REPLY and operation.is_write and operation.kind == "data":
                self.add_unknown_write(operation, self._connections[operation.connection])
        self.check_unconfirmed_transactions()
        self.range_reads.check_statement_reads()

    def get_seen_index(self, start_time):
        """Returns the greatest index that a reply had shown to any client before `start_time`."""
        return self._seen_indexes[bisect.bisect_left(self._end_times, start_time) - 1]

    def add_unknown_write(self, operation, connection):
        route = "through a gateway" if operation.is_through_gateway else "direct"
        self.verdict.counts[f"unknown writes {route} with {operation.error_code or 'no reply'}"] += 1
        write = UnknownWrite(operation, max(self.get_seen_index(operation.start_time), connection.index))
        self.unknown_writes.append(write)
        if operation.is_through_gateway:
            connection.unknown_writes.append(write)

    def check_position_order(self, operation, connection):
        if operation.position:
            position = parse_position(operation.position)
            if position < connection.position or not self.log.is_in_history(operation.position):
                detail = f"POSITION is not in the history, or is below {connection.position}"
                self.verdict.add_violation("reported_position", detail, operation)
            connection.position = position

    def check_operation(self, operation, connection):
        """Returns the index that the reply has shown, or 0."""
        code = operation.error_code
        if operation.kind == "invalid":
            if code != "EXECABORT":
                self.verdict.add_violation("documented_errors", "an invalid EXEC was not aborted", operation)
        elif (operation.queue_replies or code == "BADPOSITION"
              or (operation.kind == "watch" and operation.reply != b"OK" and code != "TRYAGAIN")):
            self.verdict.add_violation("documented_errors", "a valid command was refused", operation)
        elif code in (WRITE_REFUSALS if operation.is_write else READ_REFUSALS):
            self.verdict.counts[f"refusal {code}"] += 1
        elif operation.is_write and code in ("UNKNOWN", "TRYAGAIN", "REDIRECT"):
            self.add_unknown_write(operation, connection)
        elif operation.kind != "watch":
            return self.check_answer(operation, connection)
        return 0

    def get_min_index(self, operation, connection):
        """Returns the oldest state that the reply may show."""
        name = None if operation.is_exec else operation.commands[0][0]
        is_found_transfer = name == b"TRANSFER.GET" and operation.reply is not None
        is_final = is_found_transfer or (not operation.is_exec and is_past_read(operation))
        if operation.is_write:
            is_linearizable = True
        elif name == b"LOG.READ" and not operation.is_through_gateway:
            is_linearizable = False  # A standby serves it without READONLY.
        elif operation.is_through_gateway and name == b"POSITION":
            is_linearizable = True
        elif self.history.options.is_all_replayed and not operation.is_through_gateway:
            is_linearizable = not is_final
        else:
            is_linearizable = not (operation.after_position or operation.is_readonly or is_final)
        return max(connection.index, self.get_seen_index(operation.start_time) if is_linearizable else 0,
                   self.log.find_index(operation.after_position) if operation.after_position else 0)

    def check_answer(self, operation, connection):
        name = b"EXEC" if operation.is_exec else operation.commands[0][0]
        self.verdict.counts[f"command {name.decode()}"] += 1
        self.verdict.counts["gateway answers" if operation.is_through_gateway else "direct answers"] += 1
        min_index = self.get_min_index(operation, connection)
        max_index = self.log.find_max_index(operation.end_time)
        if operation.kind == "scan":
            return self.range_reads.check_scan(operation, min_index, max_index)
        if name == b"POSITION":  # The first command of its connection.
            if is_position(operation.reply) and (index := self.log.find_index(operation.reply)) >= min_index:
                return index
            self.verdict.add_violation("reported_position", f"POSITION is below index={min_index}", operation)
        elif name == b"LOG.READ":
            self.range_reads.check_log_read(operation, min_index)
        elif name == b"LOG.POSITION":
            self.range_reads.check_log_position(operation)
        elif name == b"ACCOUNT.HISTORY" or (name == b"ACCOUNT.GET" and is_past_read(operation)):
            self.range_reads.add_statement_read(operation, min_index, max_index)
        elif operation.watch and operation.reply is None:
            self.verdict.counts["EXEC aborted by WATCH"] += 1
        else:
            return self.check_serial_answer(operation, connection, min_index, max_index)
        return 0

    def check_serial_answer(self, operation, connection, min_index, max_index):
        order = self.order
        index = order.find_index(operation, min_index, max_index)
        if index is None:
            older_index = order.find_index(operation, max(1, min_index - 20000), max_index)
            model = CommandModel(self.log, min_index, self.log.times[min_index - 1])
            expected = repr(model.execute_operation(operation))[:500]
            self.verdict.add_violation(
                "serial_order", f"no index in [{min_index}, {max_index}] explains the reply; "
                f"older_index={older_index} connection_index={connection.index} expected={expected}",
                operation)
            return 0
        is_logged = operation in order.logged_indexes
        if operation.is_write and operation in order.retries and not is_logged and index > connection.index:
            # The outcome of a decided id shows no newer state than that of its decision.
            index = order.find_index(operation, max(1, connection.index), index, can_claim=False) or index
        self._indexes[operation] = index
        for position in list_reported_positions(operation):
            if (position_index := self.log.find_index(position)) >= index:
                continue
            if is_logged or not order.is_matching_state(operation, position_index):
                detail = f"POSITION {position} is below index={index}"
                self.verdict.add_violation("reported_position", detail, operation)
        if operation.watch:
            self.check_watch(operation, index - is_logged)
        if is_logged or not operation.is_write:
            for write in connection.unknown_writes:
                write.successors.append(operation)
        if is_logged:
            connection.unknown_writes.clear()
        return index

    def check_watch(self, operation, index):
        watch, read = operation.watch, operation.watch_read
        if read in self._indexes and watch.reply == b"OK":
            self.verdict.counts["EXEC passed WATCH"] += 1
            keys = {("key", key) for key in watch.commands[0][1:]}
            if (not self.order.is_matching_state(read, index)
                    or self.log.list_changes(keys, self.log.find_max_index(watch.end_time), index)):
                self.verdict.add_violation("watch", "EXEC ran although a watched key had changed", operation)

    def find_overtaking_operation(self, write, index):
        """Returns a successor of `write` whose reply needs a state before transaction `index`, or None."""
        for successor in write.successors:
            if self._indexes[successor] < index:
                max_index = self.log.find_max_index(successor.end_time)
                if successor.is_write or self.order.find_index(successor, index, max_index) is None:
                    return successor
        return None

    def claim_for_unknown_write(self, index, candidates):
        """Returns whether one of the UnknownWrite `candidates` is the author of transaction `index`."""
        def get_priority(write):
            is_overtaken = self.find_overtaking_operation(write, index) is not None
            return is_overtaken, -write.min_index, write.operation.sequence

        for write in sorted(candidates, key=get_priority):
            if self.order.claim_transaction(write.operation, index, is_reply_known=False):
                self.verdict.counts["unknown writes that took effect"] += 1
                if successor := self.find_overtaking_operation(write, index):
                    detail = f"the write has index={index}, but precedes {repr(successor)[:900]}:"
                    self.verdict.add_violation("gateway_order", detail, write.operation)
                if write.operation.watch:
                    self.check_watch(write.operation, index - 1)
                return True
        return False

    def check_unconfirmed_transactions(self):
        order, writes_by_key = self.order, collections.defaultdict(list)
        for write in self.unknown_writes:
            for key in list_written_keys(write.operation):
                writes_by_key[key].append(write)
        for index, transaction in enumerate(self.log.transactions, 1):
            if index in order.authors:
                continue
            if len(expired_ids := list_expired_ids(transaction)) == 1:
                if order.claim_transaction(Operation([[b"TRANSFER.RELEASE", *expired_ids]]), index, False):
                    self.verdict.counts["expiries"] += 1
                    continue
            candidates = {write.operation: write for key in transaction.changes
                          for write in writes_by_key[key]
                          if write.min_index < index and write.operation not in order.logged_indexes}
            if not self.claim_for_unknown_write(index, candidates.values()):
                self.report_unexplained_transaction(index)

    def report_unexplained_transaction(self, index):
        transaction = self.log.get_transaction(index)
        for operation in self.order.retries:
            if (operation.is_write and [b"POSITION"] in operation.commands
                    and self._indexes.get(operation, 0) >= index
                    and operation not in self.order.logged_indexes
                    and self.order.claim_transaction(operation, index, is_reply_known=False)):
                detail = f"POSITION inside MULTI is not the transaction's, {transaction.position}"
                self.verdict.add_violation("reported_position", detail, operation)
                return
        detail = f"no request that may have had an effect explains index={index}: {repr(transaction)[:900]}"
        self.verdict.add_violation("exactly_once", detail)

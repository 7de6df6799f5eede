"""Checks scans, statements and reads of the log."""

import bisect
import collections
from dataclasses import replace

from tests.integration.support.resp import is_position

from .command_model import CommandModel
from .connection import convert_map
from .expected_replies import ErrorPrefix
from .keyspace import PREFIX, get_opening_options
from .serial_log import parse_transaction

# The faults that can end a node's process, and so its cursors.
RESTART_FAULTS = {"kill_primary", "kill_standby", "kill_several", "power_loss", "power_loss_everywhere",
                  "terminate_primary", "wipe_node", "wipe_site", "member_removal", "failover_chain",
                  "rebuilt_primary", "long_outage", "site_outage"}


def remove_payloads(transaction):
    def remove_payload(row):
        return {name: None if name == "payload" else value for name, value in row.items()
                if name != "payload_expired"}

    return transaction._replace(changes={key: remove_payload(row) if isinstance(row, dict) else row
                                         for key, row in transaction.changes.items()})


def parse_options(command):
    return dict(zip(command[2::2], command[3::2]))


class RangeReadChecker:
    def __init__(self, history, order, verdict):
        self.history, self.order, self.log, self.verdict = history, order, order.log, verdict
        self._time_positions, self._statement_reads = {}, []

    def check_cursor(self, operation):
        error, start_time, end_time = operation.page_error
        self.verdict.counts[f"scan page {error.code}"] += 1
        has_restart = any(fault.name in RESTART_FAULTS and fault.start_time < end_time
                          and fault.end_time > operation.start_time - 1 for fault in self.history.faults)
        if error.code == "ERR" and end_time - start_time < 4 and not has_restart:
            self.verdict.add_violation("live_cursor", "a cursor expired although its node ran", operation)

    def check_scan(self, operation, min_index, max_index):
        """Returns the index of the snapshot, or 0."""
        pages = operation.pages
        if operation.page_error:
            self.check_cursor(operation)
        if not pages or pages[-1][0] != b"0":
            return 0
        self.verdict.counts["complete scans"] += 1
        rows = [row for page in pages for row in page[-1]]
        if operation.commands[0][0] == b"SCAN":
            index = self.order.find_index(replace(operation, reply=rows), min_index, max_index)
        else:
            index = self.log.find_index(pages[0][1])
            model = CommandModel(self.log, index, 0)
            expected = [{"id": name, **row} for name in self.log.account_names
                        if (row := model.get_map("account", name))]
            is_one_snapshot = len({page[1] for page in pages}) == 1 and min_index <= index <= max_index
            if not is_one_snapshot or not self.order.matcher.is_matching(expected, rows, operation):
                index = None
        if index is None:
            self.verdict.add_violation("scan", f"no index in [{min_index}, {max_index}] has the rows",
                                       operation)
        return index or 0

    def check_log_read(self, operation, min_index):
        """A page that is not full must reach its UNTIL, or else `min_index`."""
        command, reply = operation.commands[0], operation.reply
        if not isinstance(reply, list):
            self.verdict.add_violation("log_read", "LOG.READ failed", operation)
            return
        actual = [transaction for transaction in map(parse_transaction, reply)
                  if any(PREFIX in name for _, name in transaction.changes)]
        start_index = self.log.find_index(command[1])
        end_index = self.log.find_index(convert_map(reply[-1])["position"]) if reply else start_index
        expected = [item._replace(changes={key: row for key, row in item.changes.items()
                                           if key[0] != "returned"})
                    for item in self.log.transactions[start_index:end_index]]
        if self.history.options.retention_seconds:
            actual = list(map(remove_payloads, actual))
        if self.history.options.retention_seconds or b"NOPAYLOAD" in command:
            expected = list(map(remove_payloads, expected))
        has_until = b"UNTIL" in command
        required_index = self.log.find_index(command[5]) if has_until else min_index
        is_full = len(reply) == command[3] or "#" in repr(actual)  # A digested value may fill the page.
        if (actual != expected or len(reply) > command[3] or (not is_full and end_index < required_index)
                or (has_until and end_index > max(start_index, required_index))):
            self.verdict.add_violation("log_read",
                                       f"the page differs from the feed: start_index={start_index} "
                                       f"end_index={end_index} required_index={required_index}", operation)

    def check_log_position(self, operation):
        time_us, reply = operation.commands[0][1], operation.reply
        if not (is_position(reply) and self.log.is_in_history(reply)
                and self.log.find_index(reply) == bisect.bisect_right(self.log.times, time_us)
                and self._time_positions.setdefault(time_us, reply) == reply):
            detail = f"the reply is wrong, or differs from the first one, {self._time_positions.get(time_us)}"
            self.verdict.add_violation("log_position", detail, operation)

    def add_statement_read(self, operation, min_index, max_index):
        """Defers ACCOUNT.HISTORY or ACCOUNT.GET AT until every transaction has its entries."""
        self._statement_reads.append((operation, min_index, max_index))

    def format_statement(self, command, index):
        """Returns the expected reply of a node that is at `index`."""
        name, options, log = command[1], parse_options(command), self.log
        key, last_position = ("account", name), options.get(b"UNTIL") or options.get(b"AT")
        last_index = log.find_index(last_position) if last_position else index
        first_index = log.find_index(options[b"AFTER"]) if b"AFTER" in options else last_index
        if log.get_version(key, last_index)[0] is None:
            return None if b"AT" in options else ErrorPrefix("ERR")
        if "history" not in log.get_version(key, index)[0]:
            return ErrorPrefix("ERR account has no history")
        start_index = self._history_starts[name]
        if not get_opening_options(name)[3] and first_index < start_index:
            return ErrorPrefix("ERR the history")
        if b"AT" in options:
            return CommandModel(log, last_index, 0).get_map("account", name)
        indexes, entries = self._entry_indexes[name], self._entries[name]
        entry_count = bisect.bisect_right(indexes, last_index)
        skipped_count = bisect.bisect_right(indexes, first_index) if b"AFTER" in options else 0
        begin = min(max(skipped_count, options.get(b"FROM", 1) - 1), entry_count)
        end = min(begin + options[b"COUNT"], entry_count)
        if begin or not entries:
            previous = entries[begin - 1] if begin else log.get_version(key, start_index)[0]
            opening_balance = previous["balance"]
        else:
            opening_balance = entries[0]["balance"] - entries[0]["amount"]
        return [opening_balance,
                [{**entries[offset], "sequence": offset + 1} for offset in range(begin, end)],
                end + 1 if end < entry_count else None]

    def check_statement_reads(self):
        log = self.log
        self._entry_indexes, self._entries = collections.defaultdict(list), collections.defaultdict(list)
        for index, entries in sorted(self.order.entries.items()):
            for name, entry in entries:
                self._entry_indexes[name].append(index)
                self._entries[name].append(entry)
        self._history_starts = {
            name: next((index for index in log.change_indexes["account", name]
                        if "history" in log.get_transaction(index).changes["account", name]), None)
            for name in log.account_names}
        for operation, min_index, max_index in self._statement_reads:
            command = operation.commands[0]
            min_index = max([min_index, *map(log.find_index, filter(is_position, command[3::2]))])
            indexes = [min_index, *log.list_changes([("account", command[1])], min_index, max_index)]
            if not any(self.order.matcher.is_matching(self.format_statement(command, index), operation.reply,
                                                      operation) for index in indexes):
                expected = repr(self.format_statement(command, min_index))[:600]
                self.verdict.add_violation("statement", f"expected={expected}", operation)

"""Edits of a correct history that imitate bugs. Each returns a new History, which the checker must reject.

They edit the operations of recorder.run_initial_operations, which every history has.
"""

import copy
from dataclasses import replace

from tests.integration.support.resp import ErrorReply, parse_map

from .history import split_deadline
from .serial_log import SerialLog


def find_operation(history, name, is_expected=lambda operation: True):
    return next(operation for operation in history.operations
                if split_deadline(operation.commands[0])[1][0] == name and is_expected(operation))


def replace_operation(history, operation, **fields):
    return replace(history, operations=[replace(operation, **fields) if item is operation else item
                                        for item in history.operations])


def lose_confirmed_transfer(history):
    position = find_operation(history, b"TRANSFER").reply
    return replace(history, feed=[item for item in history.feed if parse_map(item)["position"] != position])


def refuse_applied_write(history):
    return replace_operation(history, find_operation(history, b"SET"), reply=ErrorReply("NOQUORUM"))


def apply_increment_without_request(history):
    increment = find_operation(history, b"INCRBY")
    return replace(history, operations=[item for item in history.operations if item is not increment])


def return_stale_account(history, has_after=False):
    """Returns the account as it was before the confirmed transfer."""
    read = find_operation(history, b"ACCOUNT.GET", lambda item: bool(item.after_position) == has_after)
    log, transfer = SerialLog(history.feed, history.epochs), find_operation(history, b"TRANSFER")
    account, position = log.get_version(("account", read.commands[0][1]), log.find_index(transfer.reply) - 1)
    reply = [part for name, value in {**account, "position": position}.items()
             for part in (name.encode(), value)]
    return replace_operation(history, read, reply=reply, connection=b"new")


def return_stale_account_after_position(history):
    return return_stale_account(history, has_after=True)


def reorder_pipelined_writes(history):
    first = find_operation(history, b"SET")
    second = find_operation(history, b"SET", lambda operation: operation is not first)
    history = replace_operation(history, first, commands=second.commands)
    return replace_operation(history, second, commands=first.commands)


def apply_unknown_write_after_next_write(history):
    history = reorder_pipelined_writes(history)
    return replace_operation(history, find_operation(history, b"SET"), reply=ErrorReply("UNKNOWN"))


def return_unknown_for_transfer(history):
    operation = find_operation(history, b"TRANSFER")
    return replace_operation(history, operation, reply=ErrorReply("UNKNOWN"))


def return_old_position(history):
    return replace_operation(history, find_operation(history, b"ACCOUNT.GET"), position=b"0-0")


def change_opening_balance(history):
    operation = find_operation(history, b"ACCOUNT.HISTORY")
    return replace_operation(history, operation, reply=[operation.reply[0] + 1, *operation.reply[1:]])


def omit_feed_transaction(history):
    operation = find_operation(history, b"LOG.READ")
    return replace_operation(history, operation, reply=[*operation.reply[:-2], operation.reply[-1]])


def omit_scanned_account(history):
    operation = find_operation(history, b"ACCOUNT.SCAN")
    pages = copy.deepcopy(operation.pages)
    pages[0][2].pop()
    return replace_operation(history, operation, pages=pages)


def lose_payload(history):
    operation = find_operation(history, b"TRANSFER.GET")
    reply = list(operation.reply)
    reply[reply.index(b"payload") + 1] = None
    return replace_operation(history, operation, reply=reply)


def apply_write_after_deadline(history):
    operation = find_operation(history, b"SET", lambda item: item.commands[0][0] == b"BEFORE")
    return replace_operation(history, operation, commands=[[b"BEFORE", 1, *operation.commands[0][2:]]])


EXPECTED_CHECKS = {
    lose_confirmed_transfer: "serial_order",
    refuse_applied_write: "exactly_once",
    apply_increment_without_request: "exactly_once",
    return_stale_account: "serial_order",
    return_stale_account_after_position: "serial_order",
    reorder_pipelined_writes: "serial_order",
    apply_unknown_write_after_next_write: "gateway_order",
    return_unknown_for_transfer: "planned_change",
    return_old_position: "reported_position",
    change_opening_balance: "statement",
    omit_feed_transaction: "log_read",
    omit_scanned_account: "scan",
    lose_payload: "serial_order",
    apply_write_after_deadline: "serial_order",
}

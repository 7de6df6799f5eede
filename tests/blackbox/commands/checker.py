"""Runs every check on a History, which stays unchanged."""

from .gateway_checks import check_gateways
from .log_checks import check_expiries, check_feed, check_site_cuts
from .reply_checks import ReplyChecker
from .serial_log import SerialLog
from .serial_order import SerialOrder
from .verdict import Verdict


def check_history(history):
    """Returns a Verdict."""
    verdict, log = Verdict(), SerialLog(history.feed, history.epochs)
    if any(isinstance(row, dict) and "payload_expired" in row
           for transaction in log.transactions for row in transaction.changes.values()):
        verdict.add_violation("recorder", "the consumer lagged by more than retention_seconds")
        return verdict
    order = SerialOrder(log, history.options.retention_seconds)
    ReplyChecker(history, order, verdict).check_replies()
    check_gateways(history, order, verdict)
    check_feed(history, log, verdict)
    check_expiries(log, verdict)
    check_site_cuts(history, order, verdict)
    for check, detail in history.cluster_failures:
        verdict.add_violation(check, detail)
    verdict.counts.update(operations=len(history.operations), transactions=len(log.transactions),
                          epochs=len(history.epochs), faults=len(history.faults))
    return verdict

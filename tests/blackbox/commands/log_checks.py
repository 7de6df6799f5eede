"""Checks the change feed itself, the expiry of reservations, and the commit rule."""

import bisect
import itertools
from datetime import datetime

from .history import GATEWAYS, READ_REFUSALS
from .keyspace import FINAL_VALUE, MARKER_KEY

MAX_EXPIRY_DELAY_MS = 8000
MAX_ACTIVE_GAP_US = 100_000
# The faults whose end can heal a link that another injector has cut.
LINK_FAULTS = {"cut_sites", "cut_one_way", "cut_primary", "brief_primary_cut", "lossy_link",
               "isolate_primary", "failover_chain", "long_outage", "site_outage"}


def check_feed(history, log, verdict):
    if log.lsns != sorted(set(log.lsns)) or log.times != sorted(log.times):
        verdict.add_violation("change_feed", "the positions or the times decrease")
    if not all(log.is_in_history(transaction.position) for transaction in log.transactions):
        verdict.add_violation("change_feed", "a position is outside the history of epochs")
    if log.get_version(("key", MARKER_KEY), len(log.transactions))[0] != FINAL_VALUE:
        verdict.add_violation("change_feed", "the consumer did not reach the last write")
    for node, position, error in history.feed_errors:
        if error.code not in READ_REFUSALS or node in GATEWAYS:
            verdict.add_violation("change_feed", f"LOG.READ {position} on {node} got {error}")
    for (space, name), indexes in log.change_indexes.items():
        if space in ("transfer", "reservation") and len(indexes) > 1:
            verdict.add_violation("exactly_once", f"{space} {name} has {len(indexes)} outcomes")


def check_expiries(log, verdict):
    """An expiry's delay counts only while transactions are being logged."""
    gaps = (min(second - first, MAX_ACTIVE_GAP_US) for first, second in itertools.pairwise(log.times))
    active_times = list(itertools.accumulate(gaps, initial=0))
    for (space, name), (index, *_) in log.change_indexes.items():
        row = log.get_transaction(index).changes[space, name]
        has_ended = ("reservation", name) in log.change_indexes
        if space == "transfer" and row["status"] == b"reserved" and not has_ended:
            verdict.add_violation("expiry", f"reservation {name} is open after the run: {row}")
        elif space == "reservation" and row["state"] == b"expired":
            deadline_offset = bisect.bisect_left(log.times, row["deadline"] * 1000, hi=index - 1)
            delay_ms = (active_times[index - 1] - active_times[deadline_offset]) // 1000
            verdict.counts["max expiry delay in ms"] = max(verdict.counts["max expiry delay in ms"], delay_ms)
            if delay_ms > MAX_EXPIRY_DELAY_MS:
                verdict.add_violation("expiry",
                                      f"reservation {name} expired after delay_ms={delay_ms}: {row}")


def check_site_cuts(history, order, verdict):
    """No write is confirmed while the sites cannot reach each other, unless site_loss_rule is set."""
    if any("site-loss-rule" in option for option in history.options.up_options):
        return
    writes = [operation for operation in order.logged_indexes if operation.reply == b"OK"]
    epoch_times = [datetime.fromisoformat(epoch["time"]).timestamp() for epoch in history.epochs]
    for fault in history.faults:
        if not fault.site_cut_interval:
            continue
        start_time, end_time = fault.site_cut_interval
        end_time = min([end_time, *(other.start_time for other in history.faults if other.name in LINK_FAULTS
                                    and other is not fault and other.end_time > fault.start_time)])
        verdict.counts["seconds without a commit set"] += max(0, int(end_time - start_time))
        for operation in writes:
            if not (start_time < operation.start_time and operation.end_time < end_time):
                continue
            # Log can cross a one-way cut, and the witness's monitor learns of it when it starts an epoch.
            spans_epoch = any(operation.start_time < time < operation.end_time for time in epoch_times)
            if not (fault.name == "cut_one_way" and spans_epoch):
                detail = "a write was confirmed while the sites were cut"
                verdict.add_violation("rule_unmet", detail, operation)

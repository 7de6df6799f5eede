"""A run keeps every promise for the clients of a gateway that fails too, and the checker can reject one."""

import shutil
from dataclasses import replace
from itertools import pairwise

from .checker.verdict import check_history
from .command_line import get_default_binary
from .faults.local_cluster import Layout
from .history import GATEWAY, load_history
from .local_run import record_local_run
from .recorder.background_load import Load
from .replies import get_error_code

SEED = 1
SCENARIO_NAMES = ["kill_primary", "switch_primary", "kill_gateway", "kill_gateway_during_failover",
                  "pause_gateway_through_failover"]


def list_failed_checks(history, operations):
    verdict = check_history(replace(history, operations=operations))
    return {violation.check for violation in verdict.violations}


def test_gateway_faults_keep_every_promise(tmp_path):
    load = Load(client_count=2, client_rate=60, gateway_rate=60)
    history_directory = record_local_run(get_default_binary(), tmp_path, SEED, Layout(), load, SCENARIO_NAMES)
    history = load_history(history_directory)
    verdict = check_history(history)
    assert not verdict.violations, f"{verdict.format_report()}\nhistory: {history_directory}"
    assert verdict.counts["operations through the gateway"] >= 200
    shutil.rmtree(tmp_path / "cluster")

    confirmed = [operation for operation in history.operations
                 if operation.node == GATEWAY and get_error_code(operation.reply) is None]
    transfer = next(operation for operation in confirmed  # A transaction may rightly get UNKNOWN.
                    if operation.commands[0][0] == "TRANSFER" and not operation.is_transaction)
    unknown_transfer = replace(transfer, reply={"error": "UNKNOWN the write was not confirmed"})
    assert "gateway_errors" in list_failed_checks(history, [*history.operations, unknown_transfer])

    writes = sorted((operation for operation in confirmed if operation.commands[0][0] == "SET"
                     and operation.reply == "OK"), key=lambda operation: operation.connection)
    first, second = next(pair for pair in pairwise(writes) if pair[0].connection == pair[1].connection)
    swapped = [second if operation is first else first if operation is second else operation
               for operation in history.operations]
    assert "gateway_order" in list_failed_checks(history, swapped)

"""The request behind a log entry whose payload had expired when the reference log was read."""

import pytest

from .checker.reference_log import ReferenceLog
from .checker.replay import Replay
from .history import NO_REPLY, HistoryWriter, LogEntry, Operation, Run, load_history

REASON = "unknown account: debit account 'a'"
CHANGE = ["type", "transfer", "id", "t", "status", "declined", "debit", "a", "credit", "b", "amount", 1,
          "payload", None, "reason", REASON, "payload_expired", 1]


@pytest.mark.parametrize("attempts, expected_index", [
    ([("x", NO_REPLY), ("x", f"DECLINED {REASON}")], 0),
    ([("y", NO_REPLY), ("x", f"DECLINED {REASON}")], 1),
    ([("x", "NOQUORUM"), ("x", f"DECLINED {REASON}")], 1),
    ([("y", NO_REPLY), ("x", NO_REPLY), ("y", "CONFLICT")], 1),
])
def test_origin_is_the_earliest_attempt_with_the_logged_payload(tmp_path, attempts, expected_index):
    writer = HistoryWriter(tmp_path, "run")
    writer.append_record(Run([], "1-1", "1-2", 0, 0))
    writer.append_record(LogEntry("1-2", "0/expired", [CHANGE]))
    operations = [Operation([["TRANSFER", "t", "a", "b", "1", payload]], invoke_time=index,
                            reply={"error": error}) for index, (payload, error) in enumerate(attempts)]

    assert Replay(ReferenceLog(load_history(tmp_path)), operations).origins == {1: operations[expected_index]}

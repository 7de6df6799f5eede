"""Which answers about a reservation the check `rule_unmet` accepts while no write can be confirmed."""

from types import SimpleNamespace

import pytest

from .checker.replication_checks import check_rule_unmet
from .history import Interval, Operation

RESERVE = ["TRANSFER.RESERVE", "r", "a", "b", "1", "DEADLINE", "1000"]
SETTLE = ["TRANSFER.SETTLE", "r"]
DECLINED = {"error": "DECLINED insufficient funds: debit account 'a'"}


@pytest.mark.parametrize(("earlier_writes", "write", "violation_count"), [
    ([], (RESERVE, "1-10"), 1),
    ([], (RESERVE, DECLINED), 1),
    ([], (["TRANSFER.RELEASE", "r"], "1-10"), 1),
    ([(RESERVE, "1-10")], (SETTLE, "1-20"), 1),
    ([(RESERVE, "1-10")], (RESERVE, "1-10"), 0),
    ([(RESERVE, DECLINED)], (SETTLE, DECLINED), 0),
    ([(RESERVE, "1-10")], (SETTLE, {"error": "DECLINED expired"}), 0),
    ([(RESERVE, "1-10"), (SETTLE, "1-20")], (SETTLE, "1-20"), 0),
])
def test_only_an_outcome_that_may_precede_the_interval_is_accepted(earlier_writes, write, violation_count):
    times = [*range(len(earlier_writes)), 15]
    operations = [Operation([command], reply=reply, invoke_time=time, return_time=time + 0.5)
                  for time, (command, reply) in zip(times, [*earlier_writes, write])]
    history = SimpleNamespace(operations=operations, intervals=[Interval("rule_unmet", 10, 20, "scenario")])
    assert len(list(check_rule_unmet(history))) == violation_count

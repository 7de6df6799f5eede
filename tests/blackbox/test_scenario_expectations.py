"""Scenarios expect what the manual promises, and no less. They run on a fake injector and clock."""

import random
import time
from unittest.mock import Mock

import pytest

from .faults.degradation_scenarios import pause_primary_repeatedly, slow_primary_disk
from .faults.injector import Injector
from .faults.local_cluster import Layout
from .faults.partial_fault_scenarios import kill_primary_after_remote_disks_hang
from .faults.rules import NODES, RULES
from .history import ClusterCommand, Interval

SLOW_CAUSE = "primary dr1 was slow: its flushes took 40.4 ms"
EPOCH_AGE_SECONDS = 1


@pytest.fixture(autouse=True)
def fake_clock(monkeypatch):
    clock = Mock(return_value=0.0)
    monkeypatch.setattr(time, "monotonic", clock)
    monkeypatch.setattr(time, "time", lambda: clock() + EPOCH_AGE_SECONDS)
    monkeypatch.setattr(time, "sleep", lambda seconds: clock.configure_mock(return_value=clock() + seconds))


def run_scenario(scenario, rule=RULES[0], received_nodes=(), causes=(), get_overrides=lambda: {},
                 initial_levels=None, commands=()):
    """Returns the time of the first fault, and the intervals by expectation. `main1` stays the primary."""
    def get_status():
        nodes = [{"name": node, "ack": "received" if node in received_nodes else "flushed", "voter": True,
                  "successor": True, "suspect": False, "commit_lsn": 1, "replayed_lsn": 2} for node in NODES]
        return {"primary": "main1", "epoch": 2, "writable": True, "slow_primary": "", "rule": rule.text,
                "nodes": nodes} | get_overrides()

    ack_levels = dict.fromkeys(received_nodes, "received") if initial_levels is None else initial_levels
    cluster = Mock(layout=Layout(ack_levels=ack_levels), volumes={}, object_servers={})
    cluster.command_line.get_status = get_status
    cluster.command_line.get_epochs.return_value = [
        {"epoch": 2, "time": "1970-01-01T00:00:00Z", "cause": cause} for cause in causes]
    recorder = Mock(get_confirmed_time=lambda: float("inf"), get_gateway_confirmed_time=lambda: float("inf"))
    injector = Injector(cluster, random.Random(1), recorder)
    for command, exit_code in commands:
        cluster.command_line.run_with_config.return_value = Mock(returncode=exit_code, stderr="")
        injector.run_admin_command(*command.split())
    injector.restore_health()
    scenario(injector)
    records = [call.args[0] for call in recorder.writer.append_record.call_args_list]
    fault_time = next(record.start_time for record in records if isinstance(record, ClusterCommand))
    return fault_time, {record.expectation: record for record in records if isinstance(record, Interval)}


@pytest.mark.parametrize("rule_index, received_nodes, expected_delay_seconds", [
    (0, ["dr1"], 2.6),
    (4, ["dr1", "dr2"], 2.6),
    (0, [], 0.1),
    (0, ["main2", "main3", "main4"], 0.1),
    (2, ["dr1", "dr2"], 0.1),
    (4, ["dr1"], 0.1),
])
def test_hung_disks_permit_writes_only_if_received_standbys_meet_the_rule(rule_index, received_nodes,
                                                                          expected_delay_seconds):
    fault_time, intervals = run_scenario(kill_primary_after_remote_disks_hang, RULES[rule_index],
                                         received_nodes)
    assert intervals["rule_unmet"].start_time - fault_time == pytest.approx(expected_delay_seconds)
    assert intervals["rule_unmet"].end_time - fault_time == pytest.approx(random.Random(1).uniform(12, 15))


@pytest.mark.parametrize("initial_level, commands, expected_delay_seconds", [
    ("flushed", [], 0.1),
    ("flushed", [("member set dr1 --ack received", 1)], 2.6),
    ("received", [("member set dr1 --ack flushed", 0)], 0.1),
    ("received", [("member set dr1 --ack flushed", 1)], 2.6),
    ("received", [("member set dr1 --ack flushed", 0), ("member add dr1", 0)], 2.6),
])
def test_reported_received_level_permits_writes_only_if_it_was_configured(initial_level, commands,
                                                                          expected_delay_seconds):
    fault_time, intervals = run_scenario(kill_primary_after_remote_disks_hang, received_nodes=["dr1"],
                                         initial_levels={"dr1": initial_level}, commands=commands)
    assert intervals["rule_unmet"].start_time - fault_time == pytest.approx(expected_delay_seconds)


@pytest.mark.parametrize("scenario", [slow_primary_disk, pause_primary_repeatedly])
@pytest.mark.parametrize("causes, get_overrides, expected_fault_time", [
    ([SLOW_CAUSE], lambda: {}, 4 - EPOCH_AGE_SECONDS),
    ([SLOW_CAUSE], lambda: {"slow_primary": "it stalled" if 1 < time.monotonic() < 3 else ""}, 8),
    ([SLOW_CAUSE], lambda: {"writable": not 1 < time.monotonic() < 3}, 8),
    ([SLOW_CAUSE], lambda: {"epoch": 2 if time.monotonic() < 2 else 3}, 7),
    ([SLOW_CAUSE, "switchover to main1"], lambda: {}, 0),
])
def test_only_a_successor_delays_the_fault_and_the_handover_timeout_is_unchanged(
        scenario, causes, get_overrides, expected_fault_time):
    fault_time, intervals = run_scenario(scenario, causes=causes, get_overrides=get_overrides)
    assert fault_time == pytest.approx(expected_fault_time, abs=0.5)
    assert intervals["new_primary"].end_time - fault_time == pytest.approx(30, abs=0.2)

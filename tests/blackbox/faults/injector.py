"""Applies and reverts faults, and records what the promises imply meanwhile."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from ..checker.rejoin_check import REJOIN_TIMEOUT_SECONDS
from ..command_line import Status, is_healthy
from ..history import ClusterCommand, Fault, Interval, Probe, StatusSample
from ..recorder.recorder import Recorder
from .local_cluster import LocalCluster
from .rules import NODES, RULES, select_nodes
from .volume import Volume

# Longer than the 30 s of promise 5, so that a missed deadline shows in the history.
WRITE_TIMEOUT_SECONDS = 35
# A run that has failed `rejoin` continues if the cluster recovers within this further time.
LATE_REJOIN_TIMEOUT_SECONDS = 210
# `site_loss_rule` may replace the rule 10 s after the last contact with a site.
SITE_LOSS_MARGIN_SECONDS = 9
# Three periods of the slowest schedule of stalls.
HANDOVER_TIMEOUT_SECONDS = 30
# A second stall of a primary's process within this time is a recurring one.
STALL_WINDOW_SECONDS = 120
# A signal takes effect shortly after the command that sent it returns.
SIGNAL_DELAY_SECONDS = 0.1
# The share of kills that are power losses, if the nodes have volumes.
POWER_LOSS_PROBABILITY = 0.6
RULES_BY_TEXT = {rule.text: rule for rule in RULES}


class UnhealthyCluster(Exception):
    """The cluster did not recover, so a further fault could exceed what the promises cover."""


def is_fully_redundant(status: Status) -> bool:
    """Promise 5 covers only the successors, and promise 1 only the payloads that a site has copied."""
    return is_healthy(status) and all(
        (node["successor"] or node["name"] == status["primary"]) and not node.get("backfill")
        for node in status["nodes"])


class Injector:
    def __init__(self, cluster: LocalCluster, generator: random.Random, recorder: Recorder) -> None:
        self.cluster = cluster
        self.layout = cluster.layout
        self.generator = generator
        self.scenario = "start"
        self.primary = ""
        self.epoch = 0
        # Whether a node has lost power since the cluster was last healthy.
        self.has_rebooted_node = False
        # The nodes that this run may have configured at `received`, and those that last reported that level.
        self._configured_received_nodes = self.layout.get_received_nodes()
        self._reported_received_nodes: set[str] = set()
        self.load = recorder.load
        self.writer = recorder.writer
        self.get_confirmed_position = recorder.get_confirmed_position
        self._get_confirmed_time = recorder.get_confirmed_time
        self._get_gateway_confirmed_time = recorder.get_gateway_confirmed_time
        self._revert_commands: list[tuple[str, ...]] = []
        self._healthy_time = time.monotonic()
        self._stall_end_times: dict[str, float] = {}
        recorder.record_deployment()

    def record_fault(self, description: str) -> None:
        print(f"{time.strftime('%T')} {self.scenario}: {description}", flush=True)
        self.writer.append_record(Fault(time.monotonic(), f"{self.scenario}: {description}"))

    def record_probe(self, name: str, has_passed: bool, detail: str) -> None:
        self.writer.append_record(Probe(name, has_passed, f"{self.scenario}: {detail}"))

    def record_interval(self, expectation: str, start_time: float) -> None:
        self.writer.append_record(Interval(expectation, start_time, time.monotonic(), self.scenario))

    def run_cluster_command(self, *arguments: str) -> None:
        start_time = time.monotonic()
        self.cluster.run_command(*arguments)
        self.writer.append_record(ClusterCommand(start_time, time.monotonic(), list(arguments)))
        verb, target, *_ = arguments
        for node in select_nodes(target):
            if verb in ("resume", "disk"):
                self._stall_end_times[node] = time.monotonic()
            elif verb in ("kill", "power-loss"):
                self._stall_end_times.pop(node, None)

    def has_recent_stall(self, node: str) -> bool:
        return time.monotonic() < self._stall_end_times.get(node, float("-inf")) + STALL_WINDOW_SECONDS

    def kill_targets(self, *targets: str) -> None:
        has_volume = bool(self.cluster.volumes.keys() & select_nodes(*targets))
        if has_volume and self.generator.random() < POWER_LOSS_PROBABILITY:
            self.cut_power(*targets)
            return
        for target in targets:
            self._apply_fault(("kill", target), ("start", target))

    def cut_power(self, *targets: str, options: tuple[str, ...] = ()) -> None:
        """The nodes lose their boot pages and, if they have volumes, their unsynced writes."""
        for target in targets:
            self._apply_fault(("power-loss", target, *options), ("start", target))
        nodes = select_nodes(*targets)
        self.has_rebooted_node |= bool(nodes)
        with ThreadPoolExecutor() as executor:
            list(executor.map(Volume.cut_power, (volume for node, volume in self.cluster.volumes.items()
                                                 if node in nodes)))

    def cut_power_silently(self, *targets: str) -> None:
        """The process of a silent power loss keeps its files open, so a volume could not be unmounted."""
        self.cut_power(*targets, options=() if self.cluster.volumes else ("--silent",))

    def isolate_targets(self, *targets: str) -> None:
        for target in targets:
            self._apply_fault(("isolate", target), ("isolate", target, "--heal"))

    def pause_targets(self, *targets: str) -> None:
        for target in targets:
            self._apply_fault(("pause", target), ("resume", target))

    def wipe_targets(self, *targets: str) -> None:
        for target in targets:
            self._apply_fault(("wipe", target), None)

    def degrade_link(self, source: str, destination: str, *options: str) -> None:
        self._apply_fault(("link", source, destination, *options), ("link", source, destination, "--heal"))

    def raise_round_trip(self, source: str, destination: str, round_trip_ms: int) -> None:
        command = ("link", source, destination, "--rtt-ms")
        self._apply_fault((*command, str(round_trip_ms)), (*command, "4"))

    def repeat_pauses(self, target: str, duration_ms: int, period_ms: int) -> None:
        self._apply_fault(("pause", target, "--for-ms", str(duration_ms), "--every-ms", str(period_ms)),
                          ("resume", target))

    def slow_disks(self, target: str, *options: str) -> None:
        self._apply_fault(("disk", target, *options), ("disk", target, "--heal"))

    def run_admin_command(self, *arguments: str) -> bool:
        result = self.cluster.command_line.run_with_config(*arguments)
        error = result.stderr.strip() if result.returncode != 0 else ""
        self.record_fault(f"{' '.join(arguments)}: exit code {result.returncode} {error}")
        match arguments:
            case ("member", "set", node, "--ack", "received"):  # A failed command may have taken effect.
                self._configured_received_nodes.add(node)
            case ("member", "set", node, "--ack", _) if result.returncode == 0:
                self._configured_received_nodes.discard(node)
            case ("member", "add", node):
                self._configured_received_nodes |= {node} & self.layout.get_received_nodes()
        return result.returncode == 0

    def get_received_nodes(self) -> set[str]:
        """Returns the nodes at `received`. A level that only the cluster reports does not count."""
        return self._configured_received_nodes & self._reported_received_nodes

    def revert_fault(self, *command: str) -> None:
        self._revert_commands.remove(command)
        print(f"{time.strftime('%T')} {self.scenario}: {' '.join(command)}", flush=True)
        self.run_cluster_command(*command)

    def is_faulted(self, process: str) -> bool:
        return any(command[1:] == (process,) for command in self._revert_commands)

    def revert_random_fault(self) -> None:
        if self._revert_commands:
            self.revert_fault(*self.generator.choice(self._revert_commands))

    def revert_faults(self) -> None:
        for server in self.cluster.object_servers.values():
            server.heal_faults()
        # A node cannot start on a hung disk.
        for command in [command for command in self._revert_commands if command[0] == "disk"]:
            self.revert_fault(*command)
        while self._revert_commands:
            self.revert_random_fault()

    def sleep_between(self, minimum_seconds: float, maximum_seconds: float) -> None:
        time.sleep(self.generator.uniform(minimum_seconds, maximum_seconds))

    def expect_available(self, hold_seconds: float = 1) -> None:
        """Keeps the current faults until a new write is confirmed, and for `hold_seconds` more."""
        start_time = time.monotonic()
        deadline = start_time + WRITE_TIMEOUT_SECONDS
        while self._get_confirmed_time() < start_time + SIGNAL_DELAY_SECONDS and time.monotonic() < deadline:
            time.sleep(0.05)
        if time.monotonic() >= deadline:
            self.record_fault(f"writes did not resume; status: {self._sample_status()}")
        time.sleep(hold_seconds)
        self.record_interval("available", start_time)

    def expect_rule_unmet(self, hold_seconds: float, may_look_like_site_loss: bool = True) -> None:
        """Keeps the current faults, under which no primary can meet the rule, for `hold_seconds`."""
        start_time = time.monotonic() + SIGNAL_DELAY_SECONDS
        time.sleep(hold_seconds)
        end_time = time.monotonic()
        if self.layout.has_site_loss_rule and may_look_like_site_loss:
            end_time = min(end_time, self._healthy_time + SITE_LOSS_MARGIN_SECONDS)
        self.writer.append_record(Interval("rule_unmet", start_time, end_time, self.scenario))

    def expect_new_primary(self, start_time: float, backoff_seconds: float) -> None:
        """Keeps the current faults until the primary of `start_time` is replaced."""
        old_primary = self.primary
        self.wait_for_status(lambda _: self.primary != old_primary,
                             HANDOVER_TIMEOUT_SECONDS + backoff_seconds)
        self.record_interval("new_primary", start_time)
        self.record_fault(f"{self.primary} is the primary after {time.monotonic() - start_time:.1f} s")

    def expect_normal_rule(self) -> None:
        start_time = time.monotonic()
        self.wait_for_status(lambda status: status["writable"] and not status["site_loss_rule_active"])
        self.record_interval("normal_rule", start_time)

    def wait_for_status(self, is_expected: Callable[[Status], bool],
                        timeout_seconds: float = REJOIN_TIMEOUT_SECONDS) -> None:
        """Returns after `timeout_seconds` at the latest. The checker judges the consequences."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline and not ((status := self._sample_status()) and is_expected(status)):
            time.sleep(0.1)

    def restore_health(self) -> None:
        """Reverts all faults and waits until every standby is a successor that has caught up."""
        self.revert_faults()
        self.expect_available(hold_seconds=0)
        self._expect_gateway_available()
        start_time = time.monotonic()
        has_rejoined, status = self._wait_for_rejoin(REJOIN_TIMEOUT_SECONDS)
        if has_rejoined:
            return
        self.record_probe("rejoin", False, f"not healthy after {REJOIN_TIMEOUT_SECONDS} s; status: {status}")
        has_rejoined, _ = self._wait_for_rejoin(LATE_REJOIN_TIMEOUT_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        self.record_probe("rejoin", False, f"{has_rejoined=} after {elapsed_seconds:.0f} s")
        if not has_rejoined:
            raise UnhealthyCluster

    def choose_standby(self) -> str:
        return self.generator.choice(sorted(NODES - {self.primary}))

    def _expect_gateway_available(self) -> None:
        start_time = time.monotonic()
        while self._get_gateway_confirmed_time() < start_time:
            if time.monotonic() > start_time + WRITE_TIMEOUT_SECONDS:
                self.record_probe("gateway_availability", False,
                                  f"the gateway confirmed no transfer for {WRITE_TIMEOUT_SECONDS} s")
                return
            time.sleep(0.05)

    def _wait_for_rejoin(self, timeout_seconds: float) -> tuple[bool, Status | None]:
        """Returns whether every standby became a caught-up successor, and the last status."""
        deadline = time.monotonic() + timeout_seconds
        target_lsn = None
        status = None
        while time.monotonic() < deadline:
            status = self._sample_status()
            if status is None or not is_fully_redundant(status) or status["rule"] not in RULES_BY_TEXT:
                target_lsn = None
            elif target_lsn is None:
                target_lsn = max(node["commit_lsn"] for node in status["nodes"])
            elif all(node["replayed_lsn"] > target_lsn for node in status["nodes"]):
                self._healthy_time, self.has_rebooted_node = time.monotonic(), False
                # An interrupted `rule set` may or may not have taken effect.
                self.layout.rule = RULES_BY_TEXT[status["rule"]]
                self._reported_received_nodes = {node["name"] for node in status["nodes"]
                                                 if node["ack"] == "received"}
                self.cluster.delete_discarded_data()
                return True, status
            time.sleep(0.2)
        return False, status

    def _apply_fault(self, command: tuple[str, ...], revert_command: tuple[str, ...] | None) -> None:
        self.run_cluster_command(*command)
        self.record_fault(" ".join(command))
        if revert_command is not None and revert_command not in self._revert_commands:
            self._revert_commands.append(revert_command)

    def _sample_status(self) -> Status | None:
        status = self.cluster.command_line.get_status()
        if status is not None and status["primary"]:
            self.primary, self.epoch = status["primary"], status["epoch"]
            self.writer.append_record(StatusSample(time.monotonic(), self.epoch, self.primary))
        return status

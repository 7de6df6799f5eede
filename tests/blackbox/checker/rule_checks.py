"""Checks that the rule is weakened only by an operator, or after the real loss of a site.

The injector's own commands, the hosts' heartbeats and the clients' replies decide whether a site was lost.
A report of the cluster can end a loss. Only the LSNs of a restarted node that is behind can prolong one.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain, pairwise, product

from ..history import ClusterCommand, Deployment, History
from ..replies import is_result
from .behind_periods import find_behind_periods
from .violation import Violation

# After a fault ends, its processes may take this long to connect and be heard.
RECONNECT_SECONDS = 2
# The last heartbeat precedes a fault by up to this long on a loaded machine.
HEARTBEAT_SECONDS = 1
# An epoch starts at most this long after the monitor's decision.
RECOVERY_SECONDS = 5
DECISION_STEP_SECONDS = 0.1
# `sitelog status` may show a node as joined for this long after it was killed.
STALE_STATUS_SECONDS = 5
OUTAGE_WORDS = {"kill", "power-loss", "pause", "isolate", "wipe", "--cut"}


@dataclass(frozen=True)
class Outage:
    """A stopped process, as a set of one, or a cut in either direction between two."""

    processes: frozenset[str]
    start_time: float
    end_time: float


@dataclass(frozen=True)
class EmptyPeriod:
    """From the wipe of `node`, or its start with old data, until it has caught up."""

    node: str
    start_time: float
    end_time: float


def select_processes(deployment: Deployment, target: str) -> list[str]:
    sites = deployment.node_sites | deployment.monitor_sites
    groups = {"all": sites, "nodes": deployment.node_sites, "monitors": deployment.monitor_sites}
    return [name for name, site in sites.items() if target in (name, site) or name in groups.get(target, {})]


def select_subjects(deployment: Deployment, arguments: list[str]) -> set[frozenset[str]]:
    verb, target, *options = arguments
    processes = select_processes(deployment, target)
    if verb != "link":
        return {frozenset([process]) for process in processes}
    pairs = product(processes, select_processes(deployment, options[0]))
    return {frozenset(pair) for pair in pairs if pair[0] != pair[1]}


def find_outages(deployment: Deployment, commands: list[ClusterCommand]) -> list[Outage]:
    """Two faults of one subject are one outage unless it had time to reconnect in between."""
    periods: dict[frozenset[str], list[list[float]]] = {}
    for command in sorted(commands, key=lambda command: command.start_time):
        words = set(command.arguments)
        for subject in select_subjects(deployment, command.arguments):
            subject_periods = periods.setdefault(subject, [])
            if words & OUTAGE_WORDS and not words & {"--for-ms", "--heal"}:
                is_continued = subject_periods and subject_periods[-1][1] >= command.start_time
                start_time = subject_periods.pop()[0] if is_continued else command.start_time
                subject_periods.append([start_time, float("inf")])
            elif words & {"start", "resume", "--heal"} and "disk" not in words and subject_periods:
                subject_periods[-1][1] = min(subject_periods[-1][1], command.end_time + RECONNECT_SECONDS)
    return [Outage(subject, *period) for subject, subject_periods in periods.items()
            for period in subject_periods]


def convert_silences(history: History) -> list[Outage]:
    """A host's own outage also silences its links, but is no evidence that it lost the others."""
    processes = {host.host: host.processes for host in history.hosts}
    host_outages = [silence for silence in history.silences if silence.source == silence.destination]
    cuts = [silence for silence in history.silences if not any(
        outage.source in (silence.source, silence.destination)
        and outage.start_time - HEARTBEAT_SECONDS < silence.start_time
        and silence.end_time < outage.end_time + HEARTBEAT_SECONDS for outage in host_outages)]
    return [Outage(frozenset(pair), silence.start_time, silence.end_time + RECONNECT_SECONDS)
            for silence in host_outages + cuts
            for pair in product(processes.get(silence.source, [silence.source]),
                                processes[silence.destination])]


def list_rejoin_times(history: History, node: str, fault_time: float) -> list[float]:
    return [sample.time for sample in history.member_samples
            if node in sample.joined_nodes and sample.time > fault_time + STALE_STATUS_SECONDS]


def find_empty_periods(history: History, deployment: Deployment) -> Iterator[EmptyPeriod]:
    """A wiped node has caught up once it answers a client or rejoins."""
    for wipe in (command for command in history.cluster_commands if command.arguments[0] == "wipe"):
        for node in deployment.node_sites.keys() & select_processes(deployment, wipe.arguments[1]):
            answer_times = (operation.return_time for operation in history.operations
                            if operation.node == node and operation.invoke_time > wipe.end_time
                            and is_result(operation.reply))
            end_time = min(chain(answer_times, list_rejoin_times(history, node, wipe.end_time)),
                           default=float("inf"))
            yield EmptyPeriod(node, wipe.start_time, end_time)


def find_restart_periods(history: History, deployment: Deployment,
                         outages: list[Outage]) -> Iterator[EmptyPeriod]:
    """A `start` creates a process only for a node that is down."""
    commands = sorted(history.cluster_commands, key=lambda command: command.start_time)
    for node in deployment.node_sites:
        starts = [command for command in commands if command.arguments[0] == "start"
                  and node in select_processes(deployment, command.arguments[1])
                  and any(outage.processes == {node}
                          and outage.start_time <= command.start_time <= outage.end_time
                          for outage in outages)]
        yield from (EmptyPeriod(node, *period) for period in find_behind_periods(history, node, starts))


def is_any_site_lost(deployment: Deployment, outages: list[Outage], empty_periods: list[EmptyPeriod],
                     time: float) -> bool:
    """True if some monitor, and every node that it reached at `time`, had lost a site for the timeout."""
    start_time = time - deployment.site_loss_timeout_seconds + HEARTBEAT_SECONDS

    def is_separated(observer: str, node: str, first_time: float, last_time: float) -> bool:
        return any(outage.start_time <= first_time and last_time <= outage.end_time
                   and outage.processes in ({node}, {observer, node}) for outage in outages)

    def has_lost_node(observer: str, node: str) -> bool:
        """A node that has not caught up at `time` must have been separated only until its wipe or start."""
        last_time = min((period.start_time for period in empty_periods
                         if period.node == node and period.start_time <= time <= period.end_time),
                        default=time)
        return last_time < start_time or is_separated(observer, node, start_time, last_time)

    for monitor, site in product(deployment.monitor_sites, set(deployment.node_sites.values())):
        observers = [node for node in deployment.node_sites if not is_separated(monitor, node, time, time)]
        site_nodes = [node for node, node_site in deployment.node_sites.items() if node_site == site]
        if all(has_lost_node(*pair) for pair in product([monitor, *observers], site_nodes)):
            return True
    return False


def check_rule_changes(history: History) -> Iterator[Violation]:
    for deployment in history.deployments:
        outages = find_outages(deployment, history.cluster_commands) + convert_silences(history)
        empty_periods = [*find_empty_periods(history, deployment),
                         *find_restart_periods(history, deployment, outages)]
        for earlier, later in pairwise(history.epochs):
            decision_times = (later.time - step * DECISION_STEP_SECONDS
                              for step in range(int(RECOVERY_SECONDS / DECISION_STEP_SECONDS)))
            if later.is_weakened and not earlier.is_weakened and not any(
                    is_any_site_lost(deployment, outages, empty_periods, time) for time in decision_times):
                yield Violation("rule_weakened", f"{later} applies site_loss_rule, but no site was lost")
        for earlier, later in pairwise(epoch for epoch in history.epochs if not epoch.is_weakened):
            if later.rule != earlier.rule and not any(
                    f"rule set {later.rule}:" in fault.description for fault in history.faults):
                yield Violation("rule_weakened", f"no operator set the rule of {later}")

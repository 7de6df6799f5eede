"""Records from `sitelog status` which nodes count for the rule."""

import time
from multiprocessing.synchronize import Event

from ..command_line import CommandLine, Status, get_joined_nodes
from ..history import HistoryWriter, MemberSample

SAMPLE_INTERVAL_SECONDS = 1


def is_rebuilding(node: Status) -> bool:
    return bool(node["catch_up"] and node["catch_up"]["rebuilding"])


def create_member_sample(status: Status, node_count: int, start_time: float) -> MemberSample:
    nodes = [node for node in status["nodes"] if node["reachable"] and not node["disk_fault"]]
    # A restarted monitor may not know that an unreachable voter is suspect.
    joined_nodes = [node["name"] for node in nodes if node["name"] in get_joined_nodes(status)]
    return MemberSample(
        time.monotonic(), joined_nodes,
        is_undisturbed=len(nodes) == node_count and any(node["role"] == "primary" for node in nodes),
        rebuild_count=sum(map(is_rebuilding, nodes)),
        retained_log_bytes=min(((node["flushed_lsn"] or 0) - (node["log_start_lsn"] or 0)
                                for node in nodes if node["name"] in joined_nodes), default=0),
        start_time=start_time,
        received_lsns={node["name"]: 0 if is_rebuilding(node) else node["received_lsn"]
                       for node in status["nodes"] if node["reachable"]},
        commit_positions=[f"{node['epoch']}-{node['commit_lsn']}" for node in status["nodes"]],
        acknowledging_nodes=[node["name"] for node in status["nodes"]
                             if node["healthy_voter"] or node["role"] == "primary"])


def record_member_samples(command_line: CommandLine, writer: HistoryWriter, stop_event: Event) -> None:
    node_count = len(command_line.load_config()["node"])
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        start_time = time.monotonic()
        if (status := command_line.get_status()) is not None:
            writer.append_record(create_member_sample(status, node_count, start_time))

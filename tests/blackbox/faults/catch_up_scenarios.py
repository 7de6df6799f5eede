"""Faults during a catch-up or a rebuild. Each starts on a healthy cluster."""

import time

from .failure_scenarios import get_other_site
from .injector import Injector
from .rules import NODE_SITES, NODES, get_site_nodes

GAP_MEGABYTES = 20
SLOW_LINK_MEGABYTES_PER_SECOND = 1


def get_highest_lsn(injector: Injector, field: str) -> int:
    status = injector.cluster.command_line.get_status()
    if status is None:
        raise RuntimeError("`sitelog status` printed no report")
    return max(int(node[field] or 0) for node in status["nodes"])


def lose_remote_during_catch_up(injector: Injector) -> None:
    """The only remote standby left is behind, on a slow link. No write may succeed until it is current."""
    site = NODE_SITES[injector.primary]
    remote_nodes = get_site_nodes(get_other_site(site))
    lagging_node, *current_nodes = injector.generator.sample(remote_nodes, len(remote_nodes))
    injector.kill_targets(lagging_node)
    stop_lsn = get_highest_lsn(injector, "received_lsn")
    injector.cluster.write_log(GAP_MEGABYTES)
    gap_bytes = get_highest_lsn(injector, "commit_lsn") - stop_lsn
    injector.kill_targets(*current_nodes)
    injector.degrade_link(site, lagging_node, "--bandwidth-mbit", str(8 * SLOW_LINK_MEGABYTES_PER_SECOND))
    # Half of the time that the link needs for the gap, which allows for the age of the status reports.
    deadline = time.monotonic() + gap_bytes / 1e6 / SLOW_LINK_MEGABYTES_PER_SECOND / 2
    injector.revert_fault("start", lagging_node)
    if not injector.layout.rule.has_commit_set(NODES - set(remote_nodes)):
        injector.expect_rule_unmet(max(0, min(5, deadline - time.monotonic())), may_look_like_site_loss=False)
    injector.revert_fault("link", site, lagging_node, "--heal")
    if injector.layout.rule.has_commit_set(NODES - set(current_nodes)):
        injector.expect_available()


def interrupt_rebuild(injector: Injector) -> None:
    """An empty standby starts, and then it, the other nodes of its site or the primary crash."""
    node = injector.choose_standby()
    peers = [peer for peer in get_site_nodes(NODE_SITES[node]) if peer != node]
    injector.kill_targets(node)
    injector.wipe_targets(node)
    for _ in range(2):
        injector.revert_faults()
        injector.sleep_between(0.3, 1.2)
        injector.kill_targets(*injector.generator.choice([[node], peers, [injector.primary]]))

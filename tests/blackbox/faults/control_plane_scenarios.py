"""Monitors and etcd members that are slow, hung or partly connected. Each starts on a healthy cluster."""

from ..command_line import get_joined_nodes
from .failure_scenarios import CUT_OPTIONS, get_other_site, hold_node_failures, kill_primary, wipe_site
from .injector import Injector
from .rules import NODE_SITES, NODES, get_site_nodes

ETCD_MEMBERS = ["etcd1", "etcd2", "etcd3"]


def activate_monitor(injector: Injector, monitor: str) -> None:
    others = [other for other in injector.layout.get_monitor_sites() if other != monitor]
    injector.kill_targets(*others)
    injector.wait_for_status(lambda status: any(
        member["active"] and member["name"] == monitor for member in status["monitors"]))
    for other in others:
        injector.revert_fault("start", other)


def choose_remote_monitor(injector: Injector) -> str:
    return injector.generator.choice([monitor for monitor, site in injector.layout.get_monitor_sites().items()
                                      if site != NODE_SITES[injector.primary]])


def hide_site_from_active_monitor(injector: Injector) -> None:
    """Only a monitor loses the primary's site. Then the primary crashes, and the other site is destroyed."""
    site, monitor = NODE_SITES[injector.primary], choose_remote_monitor(injector)
    activate_monitor(injector, monitor)
    others = [other for other in injector.layout.get_monitor_sites() if other != monitor]
    injector.kill_targets(*injector.generator.sample(others, injector.generator.randint(1, 2)))
    injector.degrade_link(*injector.generator.sample([monitor, site], 2),
                          *injector.generator.choice(CUT_OPTIONS))
    injector.sleep_between(11, 13)
    injector.kill_targets(injector.primary)
    injector.sleep_between(3, 8)
    wipe_site(injector, get_other_site(site))


def isolate_active_monitor(injector: Injector) -> None:
    """It still reaches its own etcd member, so it could keep the lease."""
    monitor = choose_remote_monitor(injector)
    activate_monitor(injector, monitor)
    injector.degrade_link(monitor, injector.generator.choice(["all", "nodes"]),
                          *injector.generator.choice(CUT_OPTIONS))
    injector.sleep_between(0, 12)
    kill_primary(injector)


def slow_control_plane(injector: Injector) -> None:
    """A monitor and a majority of etcd work throughout, so the failover must finish."""
    match injector.generator.choice(["etcd links", "etcd pause", "monitor pauses", "monitor cuts"]):
        case "etcd links":
            injector.raise_round_trip("etcd", "etcd", injector.generator.choice([200, 450]))
        case "etcd pause":
            injector.pause_targets(injector.generator.choice(ETCD_MEMBERS))
        case "monitor pauses":
            injector.repeat_pauses("monitors", 300, 1000)
        case _:
            injector.degrade_link("monitors", "monitors", "--cut")
    injector.sleep_between(0, 6)
    kill_primary(injector)


def alternate_remote_standbys_without_monitors(injector: Injector) -> None:
    """No voter can be removed meanwhile, and one standby remains at each step."""
    first_node, *other_nodes = get_site_nodes(get_other_site(NODE_SITES[injector.primary]))
    control_processes = injector.generator.choice([["monitors"], ETCD_MEMBERS[:2]])
    injector.kill_targets(*control_processes)
    injector.pause_targets(first_node)
    injector.sleep_between(2, 8)
    injector.revert_fault("resume", first_node)
    injector.sleep_between(1, 3)
    injector.kill_targets(*other_nodes)
    layout = injector.layout
    if layout.rule.is_satisfied(injector.primary, NODES - set(other_nodes)):
        # docs/guarantees.md: commits wait for a monitor and etcd after a whole takeover set fails at once.
        if layout.rule.can_take_over(frozenset(other_nodes), layout.has_site_loss_rule):
            for process in control_processes:
                injector.revert_fault("start", process)
        injector.expect_available()
    injector.kill_targets(injector.primary)


def return_part_of_lost_site(injector: Injector) -> None:
    """`site_loss_rule` must end as soon as the nodes that have returned can meet the normal rule."""
    site = get_other_site(NODE_SITES[injector.primary])
    nodes = get_site_nodes(site)
    injector.kill_targets(*nodes)
    if injector.layout.has_site_loss_rule:
        injector.expect_available()
    else:
        hold_node_failures(injector, *nodes)
    absent_nodes = injector.generator.sample(nodes, len(nodes))
    while not injector.layout.rule.is_satisfied(injector.primary, NODES - set(absent_nodes)):
        injector.revert_fault("start", absent_nodes.pop())
    injector.expect_normal_rule()
    injector.expect_available()


def stop_nodes(injector: Injector, *nodes: str, may_kill: bool = True) -> str:
    """Kills or pauses them, and returns the verb that reverts that."""
    if injector.generator.random() < 0.5 and may_kill:
        injector.kill_targets(*nodes)
        return "start"
    injector.pause_targets(*nodes)
    return "resume"


def destroy_site_with_unrecorded_voter(injector: Injector) -> None:
    """The last remote copy is on a standby that became a voter while no monitor could record that."""
    site = NODE_SITES[injector.primary]
    holder, *stale_nodes = get_site_nodes(get_other_site(site))
    revert_verb = stop_nodes(injector, holder)
    injector.wait_for_status(lambda status: holder not in get_joined_nodes(status), timeout_seconds=10)
    injector.kill_targets("monitors")
    injector.revert_fault(revert_verb, holder)
    injector.sleep_between(2, 5)
    # A `received` standby can lose log in a crash, and with the other site destroyed, it rightly blocks.
    status = injector.cluster.command_line.get_status()
    revert_verb = stop_nodes(injector, *stale_nodes, may_kill=status is not None and all(
        node["ack"] != "received" for node in status["nodes"] if node["name"] in stale_nodes))
    injector.sleep_between(1, 3)
    injector.pause_targets(holder)
    injector.kill_targets(*get_site_nodes(site))
    injector.wipe_targets(*get_site_nodes(site))
    for node in stale_nodes:
        injector.revert_fault(revert_verb, node)
    injector.revert_fault("start", "monitors")
    injector.sleep_between(7, 13)


def lose_holders_after_remote_outage(injector: Injector) -> None:
    """The local standbys saw commits stop, and miss that they resumed. They must not be promoted alone."""
    site = NODE_SITES[injector.primary]
    remote_nodes = get_site_nodes(get_other_site(site))
    local_nodes = [node for node in get_site_nodes(site) if node != injector.primary]
    revert_verb = stop_nodes(injector, *remote_nodes)
    injector.expect_rule_unmet(injector.generator.uniform(3, 5))
    injector.kill_targets(*local_nodes, *injector.generator.choice([[], ["monitors"]]))
    for node in remote_nodes:
        injector.revert_fault(revert_verb, node)
    injector.sleep_between(0, injector.generator.choice([0.2, 3]))
    injector.pause_targets(*remote_nodes)
    injector.kill_targets(injector.primary)
    for process in [*local_nodes, "monitors"]:
        injector.run_cluster_command("start", process)
    injector.sleep_between(6, 9)

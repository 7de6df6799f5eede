"""Fault scenarios. Each starts on a healthy cluster, and the caller reverts its faults afterwards.

A scenario destroys at most the disks of one site or of one node, and never while it kills a standby of the
other site, so that every confirmed write keeps a holder even at the `received` level.
"""

from . import damage
from .injector import Injector
from .local_cluster import CONTROL_PROCESSES
from .rules import NODE_SITES, NODES, get_site_nodes, meets_site_loss_rule

CUT_OPTIONS = [["--cut"], ["--cut", "--one-way"]]


def get_other_site(site: str) -> str:
    return "dr" if site == "main" else "main"


def choose_node(injector: Injector) -> str:
    return injector.primary if injector.generator.random() < 0.4 else injector.choose_standby()


def hold_node_failures(injector: Injector, *nodes: str) -> None:
    """Records what the rule implies while `nodes` are down and all other processes run."""
    survivors = NODES - frozenset(nodes)
    if injector.layout.rule.has_commit_set(survivors):
        injector.expect_available(injector.generator.uniform(1, 3))
        return
    injector.expect_rule_unmet(injector.generator.uniform(3, 13))
    if injector.layout.has_site_loss_rule and meets_site_loss_rule(survivors):
        injector.expect_available()


def kill_primary(injector: Injector) -> None:
    injector.kill_targets(injector.primary)
    hold_node_failures(injector, injector.primary)


def restart_primary(injector: Injector) -> None:
    injector.kill_targets(injector.primary)


def pause_primary(injector: Injector) -> None:
    injector.pause_targets(injector.primary)
    hold_node_failures(injector, injector.primary)


def pause_primary_briefly(injector: Injector) -> None:
    """The pause causes one failover if it exceeds the silence timeout in force, and otherwise none.

    A primary is replaced during its second stall, so the pause must be the first of its process.
    """
    while injector.has_recent_stall(injector.primary):
        restart_primary(injector)
        injector.restore_health()
    status = injector.cluster.command_line.get_status()
    is_replaceable = injector.layout.rule.has_commit_set(NODES - {injector.primary})
    has_short_timeout = status is not None and status["silence_timeout_ms"] < 2000
    expected_epoch = injector.epoch + (is_replaceable and has_short_timeout)
    injector.pause_targets(injector.primary)
    injector.sleep_between(2, 3)
    injector.restore_health()
    injector.record_probe("brief_pause", injector.epoch == expected_epoch,
                          f"the epoch is {injector.epoch}, expected {expected_epoch}")


def fail_random_nodes(injector: Injector) -> None:
    nodes = injector.generator.sample(sorted(NODES), injector.generator.choice([1, 2, 2, 3, 3, 4, 5]))
    for node in nodes:
        injector.generator.choice([injector.kill_targets, injector.pause_targets])(node)
    hold_node_failures(injector, *nodes)


def pause_remote_standbys(injector: Injector) -> None:
    nodes = get_site_nodes(get_other_site(NODE_SITES[injector.primary]))
    injector.pause_targets(*nodes)
    injector.expect_rule_unmet(3)


def fail_over_repeatedly(injector: Injector) -> None:
    """One standby misses several epochs."""
    absent_node = injector.choose_standby()
    injector.pause_targets(absent_node)
    for _ in range(3):
        status = injector.cluster.command_line.get_status()
        if status is not None and status["primary"] not in (None, "", absent_node):
            injector.kill_targets(status["primary"])
            injector.sleep_between(0, 2)
            injector.revert_fault("start", status["primary"])
        injector.sleep_between(0, 2)


def cut_data_sites(injector: Injector) -> None:
    source, destination = injector.generator.sample(["main", "dr"], 2)
    injector.degrade_link(source, destination, *injector.generator.choice(CUT_OPTIONS))
    injector.expect_rule_unmet(injector.generator.uniform(4, 16), not injector.layout.has_witness)


def isolate_site(injector: Injector, site: str) -> None:
    injector.degrade_link(site, get_other_site(site), "--cut")
    if injector.layout.has_witness:
        injector.degrade_link(site, "witness", "--cut")


def has_etcd_majority_without(injector: Injector, site: str) -> bool:
    return injector.layout.has_witness or site == "main"


def hold_site_loss(injector: Injector, site: str) -> None:
    if injector.layout.has_site_loss_rule and has_etcd_majority_without(injector, site):
        injector.expect_available(hold_seconds=3)
    else:
        injector.expect_rule_unmet(injector.generator.uniform(8, 14))


def isolate_primary_site(injector: Injector) -> None:
    """The old primary keeps running and keeps its clients."""
    site = NODE_SITES[injector.primary]
    isolate_site(injector, site)
    hold_site_loss(injector, site)


def isolate_primary(injector: Injector) -> None:
    """The primary loses its remote standbys, but the other nodes of its site do not."""
    options = injector.generator.choice(CUT_OPTIONS)
    for node in get_site_nodes(get_other_site(NODE_SITES[injector.primary])):
        injector.degrade_link(injector.primary, node, *options)
    injector.expect_available(hold_seconds=3)


def wipe_site(injector: Injector, site: str) -> None:
    """Also wipes the site's etcd members, unless they are the majority."""
    injector.kill_targets(site)
    injector.wipe_targets(*([site] if has_etcd_majority_without(injector, site) else get_site_nodes(site)))


def destroy_site(injector: Injector) -> None:
    site = injector.generator.choice(["main", "main", "dr"])
    wipe_site(injector, site)
    hold_site_loss(injector, site)


def destroy_site_after_cut(injector: Injector) -> None:
    """Writes that were logged, retried and read during the cut vanish with the site."""
    site = NODE_SITES[injector.primary]
    injector.degrade_link("main", "dr", "--cut")
    injector.expect_rule_unmet(injector.generator.uniform(1, 4))
    wipe_site(injector, site)
    injector.sleep_between(1, 10)
    # A wiped etcd member can join only while it reaches the other members.
    injector.revert_fault("link", "main", "dr", "--heal")


def destroy_site_with_stale_survivor(injector: Injector) -> None:
    """Only a lagging remote standby is reachable at first. It must not be promoted."""
    site = NODE_SITES[injector.primary]
    remote_nodes = get_site_nodes(get_other_site(site))
    stale_node, *current_nodes = injector.generator.sample(remote_nodes, len(remote_nodes))
    injector.pause_targets(stale_node)
    injector.sleep_between(0.5, 8)
    injector.pause_targets(*current_nodes)
    wipe_site(injector, site)
    injector.revert_fault("resume", stale_node)
    injector.expect_rule_unmet(injector.generator.uniform(3, 13), may_look_like_site_loss=False)
    for node in current_nodes:
        injector.revert_fault("resume", node)
    injector.sleep_between(0, 5)


def degrade_site_link(injector: Injector) -> None:
    """Promise 5 needs a link that carries the load. The cap is 10 Mbit/s, or a tenth of a higher load."""
    bandwidth_mbit = max(10, injector.load.get_peak_log_bytes_per_second() * 8 // 10_000_000)
    injector.degrade_link("main", "dr", *injector.generator.choice(
        [["--loss-percent", "1"], ["--loss-percent", "5"], ["--bandwidth-mbit", str(bandwidth_mbit)],
         ["--rtt-ms", "200"]]))
    injector.expect_available(hold_seconds=4)
    injector.kill_targets(injector.primary)
    hold_node_failures(injector, injector.primary)


def flap_site_link(injector: Injector) -> None:
    for _ in range(5):
        injector.degrade_link("main", "dr", "--cut")
        injector.sleep_between(0.1, 3)
        injector.revert_faults()
        injector.sleep_between(0.1, 1)


def wipe_node(injector: Injector) -> None:
    node = choose_node(injector)
    injector.kill_targets(node)
    injector.wipe_targets(node)
    injector.sleep_between(0, 2)


def outlast_log_retention(injector: Injector) -> None:
    """A standby misses 100 MB of log, and a node fails while it catches up or is rebuilt."""
    injector.generator.choice([injector.kill_targets, injector.pause_targets])(injector.choose_standby())
    injector.run_admin_command("bench", "--rate", "500", "--payload-bytes", "20000", "--seconds", "10",
                               "--accounts", "100", "--connections", "4", "--allow-real-accounts")
    injector.revert_faults()
    injector.sleep_between(0, 2)
    injector.kill_targets(choose_node(injector))


def flip_log_bit(injector: Injector) -> None:
    node = choose_node(injector)
    injector.kill_targets(node)
    location = damage.flip_log_bit(injector.cluster.get_data_directory(node), injector.generator)
    injector.record_fault(f"flip a bit in {location}")


def restore_old_copy(injector: Injector) -> None:
    """A node returns with an old disk, possibly while the other holders of recent writes are paused."""
    node = choose_node(injector)
    data_directory = injector.cluster.get_data_directory(node)
    backup_directory = injector.cluster.directory / f"{node}.old"
    injector.kill_targets(node)
    damage.copy_directory(data_directory, backup_directory)
    injector.restore_health()
    peers = [peer for peer in get_site_nodes(NODE_SITES[node]) if peer not in (node, injector.primary)]
    has_lagging_peers = injector.generator.random() < 0.6
    if has_lagging_peers:
        injector.pause_targets(*peers)
        injector.sleep_between(1, 2)
        injector.pause_targets(*get_site_nodes(get_other_site(NODE_SITES[node])))
    injector.kill_targets(node)
    for peer in peers if has_lagging_peers else []:
        injector.revert_fault("resume", peer)
    restore = injector.generator.choice([damage.restore_as_copy, damage.restore_in_place])
    restore(backup_directory, data_directory)
    if node in injector.cluster.volumes:
        injector.cluster.volumes[node].sync_data()
    injector.record_fault(f"{restore.__name__} {node}")
    injector.revert_fault("start", node)
    injector.sleep_between(1, 13)


def kill_everything(injector: Injector) -> None:
    """The processes return one by one, in a random order."""
    processes = CONTROL_PROCESSES + sorted(NODES)
    injector.kill_targets(*injector.generator.sample(processes, len(processes)))
    for process in injector.generator.sample(processes, len(processes)):
        injector.revert_fault("start", process)
        injector.sleep_between(0, 1)


def kill_monitors_and_etcd(injector: Injector) -> None:
    injector.kill_targets(*CONTROL_PROCESSES)
    injector.sleep_between(6, 12)
    injector.expect_available()
    if injector.generator.random() < 0.5:
        injector.kill_targets(injector.primary)


def interrupt_recovery(injector: Injector) -> None:
    """Monitors, etcd members and nodes fail while a failover is in progress."""
    processes = CONTROL_PROCESSES + sorted(NODES - {injector.primary})
    injector.degrade_link("main", "dr", "--rtt-ms", "100")
    injector.kill_targets(injector.primary)
    for process in injector.generator.sample(processes, 4):
        injector.sleep_between(0, 0.4)
        injector.generator.choice([injector.kill_targets, injector.pause_targets])(process)
    injector.sleep_between(1, 10)

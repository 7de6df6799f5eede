"""Reboots, rolled-back disks, and the commands that end their waits. Each starts on a healthy cluster.

Only these scenarios attest, and never after a rollback, so every other recovery must be unattended.
"""

from itertools import product

from ..command_line import Status
from . import damage
from .failure_scenarios import get_other_site, hold_node_failures, kill_everything
from .injector import Injector
from .procedure_scenarios import RETRY_TIMEOUT_SECONDS, repeat_until_success, run_refused_command
from .rules import NODE_SITES, NODES, get_site_nodes


def get_remedy(status: Status | None) -> str | None:
    return str(status["recovery_wait"]["remedy"]) if status and status["recovery_wait"] else None


def shuffle_nodes(injector: Injector, nodes: frozenset[str]) -> list[str]:
    return injector.generator.sample(sorted(nodes), len(nodes))


def start_nodes(injector: Injector, nodes: frozenset[str]) -> None:
    for node in shuffle_nodes(injector, nodes):
        injector.run_cluster_command("start", node)
        injector.sleep_between(0, 0.5)


def attest_if_advised(injector: Injector) -> None:
    """Follows the runbook. Expects that no disk was rolled back, and that no further node starts."""
    injector.wait_for_status(lambda status: get_remedy(status) == "attestation" or (
        bool(status["primary"]) and not status["recovery_wait"]), RETRY_TIMEOUT_SECONDS)
    if get_remedy(injector.cluster.command_line.get_status()) == "attestation":
        injector.run_admin_command("attest")


def can_attestation_help(injector: Injector, primary: str, absent_nodes: frozenset[str]) -> bool:
    """docs/identity.md: a standby at `received` knows of a loss after a reboot, so it proves nothing."""
    return primary not in absent_nodes or not injector.layout.rule.is_satisfied(
        primary, absent_nodes | injector.get_received_nodes())


def reboot_every_host(injector: Injector) -> None:
    """Every node returns, so no attestation may be needed."""
    injector.cut_power("nodes")
    kill_everything(injector)


def reboot_with_absent_node(injector: Injector) -> None:
    """Every node loses power, and one or two stay down."""
    primary = injector.primary
    absent_nodes = frozenset(injector.generator.sample(sorted(NODES), injector.generator.randint(1, 2)))
    injector.cut_power("nodes")
    start_nodes(injector, NODES - absent_nodes)
    if injector.layout.rule.has_commit_set(NODES - absent_nodes) and can_attestation_help(
            injector, primary, absent_nodes):
        attest_if_advised(injector)
        injector.expect_available()


def reboot_survivors_of_site_loss(injector: Injector) -> None:
    """The primary's site is destroyed, and the hosts of the other site reboot before the fence."""
    site = NODE_SITES[injector.primary]
    survivors = frozenset(get_site_nodes(get_other_site(site))) - injector.get_received_nodes()
    injector.pause_targets("monitors")
    injector.cut_power(*get_site_nodes(site), *shuffle_nodes(injector, survivors))
    injector.wipe_targets(*get_site_nodes(site))
    start_nodes(injector, survivors)
    injector.revert_fault("resume", "monitors")
    attest_if_advised(injector)
    if injector.layout.has_site_loss_rule:
        injector.expect_available()


def reboot_nodes_in_succession(injector: Injector) -> None:
    """Each host reboots before the previous node may have caught up, with or without monitors."""
    injector.kill_targets(*injector.generator.choice([[], ["monitors"]]))
    for node in shuffle_nodes(injector, NODES) + shuffle_nodes(injector, NODES)[:3]:
        injector.cut_power(node)
        injector.revert_fault("start", node)
        injector.sleep_between(0, injector.generator.choice([0.1, 1]))


def choose_minimal_takeover_set(injector: Injector) -> frozenset[str]:
    nodes = NODES - {injector.primary}
    for node in shuffle_nodes(injector, nodes):
        if injector.layout.rule.can_take_over(nodes - {node}, injector.layout.has_site_loss_rule):
            nodes -= {node}
    return nodes


def separate_takeover_set(injector: Injector) -> None:
    """Both sides may meet the rule, and both keep their clients. Each monitor reaches etcd and one side."""
    standbys = choose_minimal_takeover_set(injector)
    sides = [sorted(standbys), sorted(NODES - standbys)]
    # Without monitors, no view can reflect a part of the cuts.
    injector.pause_targets("monitors")
    for monitor in injector.layout.get_monitor_sites():
        for node in injector.generator.choice(sides):
            injector.degrade_link(monitor, node, "--cut")
    injector.pause_targets(injector.primary)
    for first_node, second_node in product(*sides):
        injector.degrade_link(first_node, second_node, "--cut")
    for target in injector.generator.sample([injector.primary, "monitors"], 2):
        injector.revert_fault("resume", target)
    if all(injector.layout.rule.has_commit_set(frozenset(side)) for side in sides):
        injector.expect_available()
    injector.sleep_between(2, 12)


def fail_all_but_takeover_set(injector: Injector) -> None:
    """The primary and as many standbys as the rule can spare fail before any view can reflect that."""
    survivors = choose_minimal_takeover_set(injector)
    injector.pause_targets("monitors", injector.primary)
    # A crash of the survivors' processes does no harm, unless they lose unflushed log.
    crashed_nodes = [node for node in sorted(survivors - injector.get_received_nodes())
                     if injector.generator.random() < 0.5]
    injector.cut_power(*sorted(NODES - survivors))
    for verb in ("kill", "start"):
        for node in crashed_nodes:
            injector.run_cluster_command(verb, node)
    injector.revert_fault("resume", "monitors")
    hold_node_failures(injector, *(NODES - survivors))


def snapshot_holders(injector: Injector, will_reboot: bool) -> tuple[str, list[str], list[str]]:
    """Leaves the next writes to one minimal commit set, and takes snapshots of all its disks but one.

    Returns that holder, the other holders, and the remaining nodes, which stay down like the monitors.
    With `will_reboot`, that holder is no standby at `received`, which could lose the last copy.
    """
    cluster, holders = injector.cluster, NODES
    for node in shuffle_nodes(injector, NODES - {injector.primary}):
        if injector.layout.rule.is_satisfied(injector.primary, holders - {node}):
            holders -= {node}
    intact_node, *restored_nodes = shuffle_nodes(injector, holders)
    if will_reboot and intact_node in injector.get_received_nodes():
        intact_node, restored_nodes = injector.primary, sorted(holders - {injector.primary})
    stale_nodes = sorted(NODES - holders)
    injector.kill_targets(*stale_nodes)
    injector.wait_for_status(lambda status: not any(
        node["voter"] for node in status["nodes"] if node["name"] in stale_nodes), RETRY_TIMEOUT_SECONDS)
    injector.expect_available()
    # A monitor or etcd that knew of a later commit would reveal the rollback, even without tokens.
    injector.kill_targets("monitors")
    injector.pause_targets(*restored_nodes)
    for node in restored_nodes:
        damage.copy_directory(cluster.get_data_directory(node), cluster.directory / f"{node}.old")
    for node in restored_nodes:
        injector.revert_fault("resume", node)
    injector.expect_available()
    return intact_node, restored_nodes, stale_nodes


def restore_snapshots(injector: Injector, nodes: list[str]) -> None:
    cluster = injector.cluster
    for node in nodes:
        damage.restore_in_place(cluster.directory / f"{node}.old", cluster.get_data_directory(node))
        if node in cluster.volumes:
            cluster.volumes[node].sync_data()
    injector.record_fault(f"roll back {' '.join(nodes)}")


def roll_back_holders(injector: Injector) -> None:
    """All holders of the last writes but one reboot with older disks, and the intact one returns last."""
    intact_node, restored_nodes, stale_nodes = snapshot_holders(injector, will_reboot=False)
    injector.pause_targets(intact_node)
    # A `received` holder could lose the last copy of a write in a reboot.
    rebooted_nodes = [node for node in [intact_node, *stale_nodes]
                      if injector.generator.random() < 0.4 and node not in injector.get_received_nodes()]
    injector.cut_power(*restored_nodes, *rebooted_nodes)
    restore_snapshots(injector, restored_nodes)
    start_nodes(injector, NODES - {intact_node})
    injector.revert_fault("start", "monitors")
    injector.sleep_between(6, 13)


def promote_last_survivor(injector: Injector) -> None:
    """The survivor holds every confirmed write, but no quorum proves it, so a forced promotion loses none."""
    site = NODE_SITES[injector.primary]
    survivor = injector.generator.choice(sorted(set(get_site_nodes(site)) - {injector.primary}))
    destroyed_nodes = sorted(NODES - {survivor})
    injector.kill_targets("monitors")
    injector.pause_targets(*get_site_nodes(get_other_site(site)))
    injector.sleep_between(1, 2)
    injector.wait_for_status(lambda status: all(
        node["flushed_lsn"] >= max(other["commit_lsn"] or 0 for other in status["nodes"])
        for node in status["nodes"] if node["name"] == survivor))
    injector.kill_targets(*destroyed_nodes)
    injector.wipe_targets(*destroyed_nodes)
    injector.revert_fault("start", "monitors")
    injector.wait_for_status(lambda status: get_remedy(status) == "forced_promotion" or
                             status["primary"] == survivor, RETRY_TIMEOUT_SECONDS)
    if injector.primary != survivor:
        command = ("promote", "--to", survivor, "--accept-data-loss")
        run_refused_command(injector, *command)
        run_refused_command(injector, *command, "--destroyed", ",".join(sorted(NODES)))
        repeat_until_success(injector, *command, "--destroyed", ",".join(destroyed_nodes))


def rebuild_etcd_record_after_rollback(injector: Injector) -> None:
    """The operator cannot attest. One intact holder answers, so `--accept-data-loss` may lose nothing."""
    _, restored_nodes, _ = snapshot_holders(injector, will_reboot=True)
    injector.revert_fault("start", "monitors")
    injector.cluster.write_log(3)
    injector.cut_power("all")
    injector.wipe_targets("etcd")
    restore_snapshots(injector, restored_nodes)
    injector.revert_faults()
    injector.raise_round_trip("main", "dr", injector.generator.choice([4, 400]))
    repeat_until_success(injector, "store", "rebuild", "--accept-data-loss")
    injector.expect_available()


def rebuild_etcd_record_after_reboot(injector: Injector) -> None:
    """Without etcd, only the operator can tell that no disk was rolled back."""
    injector.cut_power("all")
    injector.wipe_targets("etcd")
    injector.revert_faults()
    injector.sleep_between(2, 4)
    run_refused_command(injector, "store", "rebuild")
    if injector.generator.random() < 0.5:
        injector.run_admin_command("attest")
        repeat_until_success(injector, "store", "rebuild")
    else:
        repeat_until_success(injector, "store", "rebuild", "--accept-data-loss")

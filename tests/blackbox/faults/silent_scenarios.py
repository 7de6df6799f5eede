"""Faults that send no reset, and faults in the middle of a fast failover. Each starts on a healthy cluster.

After three fast failovers the backoff raises the timeout to 5 s, so prefer many short runs to a long one.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from . import damage
from .control_plane_scenarios import ETCD_MEMBERS, activate_monitor
from .failure_scenarios import choose_node, get_other_site, hold_node_failures, wipe_site
from .injector import Injector
from .local_cluster import ACK_LEVELS
from .operator_scenarios import run_required_command
from .partial_fault_scenarios import get_remote_nodes, move_primary_to_main
from .procedure_scenarios import choose_remote_holder, repeat_until_success
from .rules import NODE_SITES, NODES, RULES, get_site_nodes

LARGE_PACKET_LOSS = ("--max-packet-bytes", "1448")
# The default of `timeouts.site_loss_timeout`.
SITE_LOSS_TIMEOUT_SECONDS = 10


def silence_targets(injector: Injector, *targets: str) -> None:
    for target in targets:
        injector.generator.choice(
            [injector.pause_targets, injector.isolate_targets, injector.cut_power_silently])(target)


def impair_host_network(injector: Injector, process: str) -> None:
    """Drops all packets in one direction, or large packets in one or both."""
    source, destination = injector.generator.sample([process, "all"], 2)
    injector.degrade_link(source, destination, *injector.generator.choice(
        [("--cut", "--one-way"), LARGE_PACKET_LOSS, (*LARGE_PACKET_LOSS, "--one-way")]))


def silence_primary_with_others(injector: Injector) -> None:
    """Up to two standbys, the active monitor and an etcd member fail with it."""
    generator = injector.generator
    monitor = generator.choice(sorted(injector.layout.get_monitor_sites()))
    activate_monitor(injector, monitor)
    injector.restore_health()
    nodes = [injector.primary, *generator.sample(sorted(NODES - {injector.primary}), generator.randint(0, 2))]
    silence_targets(injector, *nodes, *generator.choice([[], [monitor, generator.choice(ETCD_MEMBERS)]]))
    if injector.layout.rule.has_commit_set(NODES - set(nodes)) or not injector.get_received_nodes():
        hold_node_failures(injector, *nodes)


def pause_primaries_near_timeout(injector: Injector) -> None:
    """Each primary pauses for about `silence_timeout`, so it resumes before, during or after the fence."""
    injector.raise_round_trip("main", "dr", injector.generator.choice([4, 40, 100]))
    for _ in range(8):
        injector.wait_for_status(lambda status: status["writable"])
        injector.run_cluster_command("pause", injector.primary, "--for-ms",
                                     str(injector.generator.randint(250, 600)))
        injector.sleep_between(0.6, 1.2)
    injector.record_fault("paused the primary eight times")


def destroy_site_after_primary_resumes(injector: Injector) -> None:
    """The old primary resumes in a slow recovery, and a site is destroyed before that recovery may end."""
    old_primary = injector.primary
    injector.raise_round_trip("etcd", "etcd", injector.generator.choice([4, 100]))
    injector.raise_round_trip("main", "dr", injector.generator.choice([4, 100]))
    injector.pause_targets(old_primary)
    injector.sleep_between(0.25, 0.9)
    injector.revert_fault("resume", old_primary)
    injector.sleep_between(0, 0.5)
    wipe_site(injector, injector.generator.choice(["main", "dr"]))
    injector.sleep_between(0, 3)


def silence_primary_during_operator_command(injector: Injector) -> None:
    generator = injector.generator
    node, old_primary = injector.choose_standby(), injector.primary
    local_node = generator.choice(sorted(set(get_site_nodes("main")) - {old_primary}))
    command = generator.choice([["switchover", "--to", node], ["rule", "set", RULES[0].text],
                                ["rule", "set", RULES[3].text], ["member", "remove", local_node],
                                ["member", "set", node, "--ack", generator.choice(ACK_LEVELS)]])
    has_successor = injector.layout.rule.has_commit_set(NODES - {old_primary, local_node})
    injector.raise_round_trip("main", "dr", generator.choice([4, 100]))
    with ThreadPoolExecutor() as executor:
        executor.submit(injector.run_admin_command, *command)
        injector.sleep_between(0, generator.choice([0.1, 0.8]))
        silence_targets(injector, old_primary)
        if has_successor:
            injector.expect_available()
        injector.revert_faults()
    injector.restore_health()
    status = injector.cluster.command_line.get_status()
    if status is not None and all(member["name"] != local_node for member in status["nodes"]):
        repeat_until_success(injector, "member", "add", local_node)


def resume_monitor_after_lease_takeover(injector: Injector) -> None:
    """The monitor resumes with a lease that another has taken, and may not hear that other one."""
    generator = injector.generator
    monitor = generator.choice(sorted(injector.layout.get_monitor_sites()))
    activate_monitor(injector, monitor)
    injector.restore_health()
    old_primary = injector.primary
    injector.raise_round_trip("etcd", "etcd", generator.choice([4, 60]))
    if generator.random() < 0.5:
        injector.degrade_link("monitors", "monitors", "--cut")
    injector.pause_targets(*generator.sample([monitor, old_primary], 2))
    injector.sleep_between(0.2, 1)
    injector.repeat_pauses(monitor, 350, generator.choice([400, 700]))
    if generator.random() < 0.5:
        injector.revert_fault("resume", old_primary)
    if injector.layout.rule.has_commit_set(NODES - {old_primary}):
        injector.expect_available(hold_seconds=2)


def impair_primary_network(injector: Injector) -> None:
    old_primary = injector.primary
    impair_host_network(injector, old_primary)
    injector.sleep_between(1, 2)
    if injector.layout.rule.has_commit_set(NODES - {old_primary}):
        injector.expect_available(hold_seconds=2)


def fail_over_with_impaired_process(injector: Injector) -> None:
    """One standby, the active monitor or an etcd member has a network fault when the primary fails."""
    generator = injector.generator
    monitor = generator.choice(sorted(injector.layout.get_monitor_sites()))
    activate_monitor(injector, monitor)
    injector.restore_health()
    process = generator.choice([injector.choose_standby()] * 2 + [monitor, generator.choice(ETCD_MEMBERS)])
    old_primary = injector.primary
    if process in ETCD_MEMBERS:
        # An etcd leader that loses only large packets is a known issue.
        injector.degrade_link(*generator.sample([process, "all"], 2), "--cut", "--one-way")
    else:
        impair_host_network(injector, process)
    injector.sleep_between(0, 3)
    silence_targets(injector, old_primary)
    if injector.layout.rule.has_commit_set(NODES - {old_primary, process}):
        injector.expect_available()


def return_site_near_site_loss_timeout(injector: Injector) -> None:
    """The remote nodes return around the change of the rule, and the primary fails at that moment."""
    nodes = get_remote_nodes(injector)
    silence_targets(injector, *nodes)
    injector.expect_rule_unmet(SITE_LOSS_TIMEOUT_SECONDS + injector.generator.uniform(-2, 0.5))
    injector.revert_faults()
    injector.sleep_between(0, 0.5)
    injector.pause_targets(injector.primary)
    injector.sleep_between(0, 2)


def cut_power_of_primary_and_received_standbys(injector: Injector) -> None:
    """docs/guarantees.md: the local standbys are healthy, so the failover needs no operator."""
    move_primary_to_main(injector)
    for node in get_site_nodes("dr"):
        run_required_command(injector, "member", "set", node, "--ack", "received")
    injector.restore_health()
    injector.sleep_between(1, 2)
    old_primary = injector.primary
    injector.slow_disks("dr", "--hang")
    injector.sleep_between(0, 0.5)
    injector.cut_power_silently(*injector.generator.sample([old_primary, *get_site_nodes("dr")], 3))
    injector.revert_fault("disk", "dr", "--heal")
    for node in get_site_nodes("dr"):
        injector.revert_fault("start", node)
    if injector.layout.rule.has_commit_set(NODES - {old_primary}):
        injector.expect_available()


def crash_during_saves_and_truncation(injector: Injector) -> None:
    """The primary has a void tail. Nodes with slow disks crash while they save a fence or truncate."""
    generator = injector.generator
    old_primary = injector.primary
    remote_site = get_other_site(NODE_SITES[old_primary])
    slow_nodes = sorted({old_primary, *generator.sample(sorted(NODES), 3)})
    for node in slow_nodes:
        injector.slow_disks(node, "--delay-ms", str(generator.choice([30, 100])))
    injector.degrade_link(old_primary, remote_site, "--cut")
    injector.degrade_link(old_primary, NODE_SITES[old_primary], "--cut")
    injector.sleep_between(0.2, 1.5)
    injector.revert_fault("link", old_primary, NODE_SITES[old_primary], "--heal")
    for node in generator.choices(slow_nodes, k=6):
        injector.sleep_between(0, 0.6)
        if node in injector.get_received_nodes() or generator.random() < 0.5:
            injector.kill_targets(node)
        else:
            injector.cut_power(node)
        injector.revert_fault("start", node)


def cut_segment_and_damage_salt(injector: Injector) -> None:
    """The only remote holder loses the end of its log and its `salt`, and reboots. It may prove nothing."""
    generator = injector.generator
    local_nodes = get_site_nodes(NODE_SITES[injector.primary])
    holder, stale_nodes = choose_remote_holder(injector)
    injector.pause_targets(*local_nodes)
    generator.choice([injector.kill_targets, injector.cut_power])(holder)
    log_directory = injector.cluster.get_data_directory(holder) / "log"
    segment = max(log_directory.glob("*.log"))
    size = max(0, damage.measure_written_bytes(segment) - generator.randint(4096, 40_000))
    os.truncate(segment, generator.choice([size, size - size % damage.BLOCK_BYTES]))
    if generator.random() < 0.5:
        (log_directory / "salt").unlink()
    else:
        damage.flip_bit(log_directory / "salt", generator.randrange(12), generator)
    injector.record_fault(f"cut {segment} near {size} and damage its salt")
    injector.revert_fault("start", holder)
    injector.sleep_between(0, 1)
    injector.cut_power(holder)
    injector.revert_fault("start", holder)
    for node in stale_nodes:
        injector.revert_fault("resume", node)
    injector.sleep_between(6, 12)


def crash_after_rejoin(injector: Injector) -> None:
    """An emptied node crashes repeatedly just after it has started, while the primary goes silent."""
    node = choose_node(injector)
    injector.kill_targets(node)
    injector.wipe_targets(node)
    for _ in range(4):
        injector.revert_fault("start", node)
        injector.sleep_between(0, 1.5)
        injector.generator.choice([injector.kill_targets, injector.cut_power])(node)
    injector.revert_fault("start", node)
    injector.wait_for_status(lambda status: status["writable"])
    silence_targets(injector, injector.primary)
    injector.sleep_between(0, 2)

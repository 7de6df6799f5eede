"""Running nodes that cannot acknowledge, or that few processes hear. Each starts on a healthy cluster."""

import time

from .empty_site_scenarios import MISSING_MEGABYTES, cap_site_link
from .failure_scenarios import get_other_site, wipe_site
from .injector import Injector
from .operator_scenarios import run_required_command
from .procedure_scenarios import choose_remote_holder, run_refused_command
from .rules import NODE_SITES, NODES, Rule, get_site_nodes

# docs/commit-rules.md: a standby at `received` counts until a flush has been pending for this long.
FLUSH_STALL_TIMEOUT_SECONDS = 2
# Covers the first append after the hang, the standby's timer tick, and its report to the primary.
FLUSH_STALL_MARGIN_SECONDS = 0.5


def get_remote_nodes(injector: Injector) -> list[str]:
    return get_site_nodes(get_other_site(NODE_SITES[injector.primary]))


def can_commit_without(injector: Injector, node: str) -> bool:
    return injector.layout.rule.is_satisfied(injector.primary, NODES - {node})


def move_primary_to_main(injector: Injector) -> None:
    if NODE_SITES[injector.primary] != "main":
        node = injector.generator.choice(get_site_nodes("main"))
        run_required_command(injector, "switchover", "--to", node)
        injector.restore_health()


def compute_hung_disk_grace_seconds(rule: Rule, primary: str, received_nodes: set[str]) -> float:
    """Returns how long `rule` may still be met from memory after the other site's disks hang."""
    nodes = frozenset(node for node in NODES if NODE_SITES[node] == NODE_SITES[primary]
                      or (node in received_nodes and not rule.raises_remote_level))
    if not rule.is_satisfied(primary, nodes):
        return 0
    return FLUSH_STALL_TIMEOUT_SECONDS + FLUSH_STALL_MARGIN_SECONDS


def kill_primary_after_remote_disks_hang(injector: Injector) -> None:
    """The remote nodes cannot report to the recovery, and must not block it."""
    move_primary_to_main(injector)
    grace_seconds = compute_hung_disk_grace_seconds(injector.layout.rule, injector.primary,
                                                    injector.get_received_nodes())
    injector.slow_disks("dr", "--hang")
    time.sleep(grace_seconds)
    injector.expect_rule_unmet(injector.generator.uniform(12, 15) - grace_seconds)
    start_time = time.monotonic()
    injector.kill_targets(injector.primary)
    injector.expect_new_primary(start_time, backoff_seconds=0)


def leave_primary_only_local_standbys(injector: Injector) -> None:
    """The local standbys hear the primary, but they are no commit set."""
    for process in [*get_remote_nodes(injector), *injector.layout.get_monitor_sites()]:
        injector.degrade_link(injector.primary, process, "--cut")
    if injector.layout.rule.has_commit_set(NODES - {injector.primary}):
        injector.expect_available(hold_seconds=3)


def remove_silent_remote_holder(injector: Injector) -> None:
    """The only remote holder of the last writes is paused. It must stay a member, and keep them."""
    move_primary_to_main(injector)
    if injector.layout.has_site_loss_rule or not can_commit_without(injector, "dr2"):
        return
    holder, stale_nodes = choose_remote_holder(injector)
    injector.kill_targets(*stale_nodes)
    injector.expect_available()
    injector.pause_targets(holder)
    run_refused_command(injector, "member", "remove", holder)
    wipe_site(injector, "main")


def switch_to_paused_standby(injector: Injector) -> None:
    """Its replay is paused. Whether the switchover waits or is refused, writes continue."""
    node = injector.choose_standby()
    run_required_command(injector, "replay", "pause", "--node", node)
    injector.cluster.write_log(MISSING_MEGABYTES)
    injector.run_admin_command("switchover", "--to", node)
    if can_commit_without(injector, node):
        injector.expect_available()
    run_required_command(injector, "replay", "resume", "--node", node)


def restart_old_standby_after_site_loss(injector: Injector) -> None:
    """Its catch-up outlasts 30 s, and must not keep `site_loss_rule` from applying."""
    move_primary_to_main(injector)
    old_node, current_node = injector.generator.sample(get_site_nodes("dr"), 2)
    if not can_commit_without(injector, old_node):
        return
    injector.kill_targets(old_node)
    injector.cluster.write_log(MISSING_MEGABYTES)
    injector.kill_targets(current_node)
    cap_site_link(injector)
    injector.revert_fault("start", old_node)
    if injector.layout.has_site_loss_rule:
        injector.expect_available(hold_seconds=3)

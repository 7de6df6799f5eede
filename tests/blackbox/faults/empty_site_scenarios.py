"""A site that returns before `site_loss_timeout`, behind a link that makes its catch-up outlast 30 s."""

from .catch_up_scenarios import SLOW_LINK_MEGABYTES_PER_SECOND
from .failure_scenarios import get_other_site
from .injector import Injector
from .rules import NODE_SITES, get_site_nodes

MISSING_MEGABYTES = 50


def cap_site_link(injector: Injector) -> None:
    injector.degrade_link("main", "dr", "--bandwidth-mbit", str(8 * SLOW_LINK_MEGABYTES_PER_SECOND))


def return_empty_site(injector: Injector) -> None:
    """`site_loss_rule` must cover the copy, also if a process restarts meanwhile."""
    nodes = get_site_nodes(injector.generator.choice(["main", "dr"]))
    injector.cluster.write_log(MISSING_MEGABYTES)
    injector.kill_targets(*nodes)
    injector.wipe_targets(*nodes)
    cap_site_link(injector)
    for node in nodes:
        injector.sleep_between(0, 1.5)
        injector.revert_fault("start", node)
    process = injector.generator.choice([*nodes, "monitors"])
    injector.kill_targets(process)
    injector.revert_fault("start", process)
    if injector.layout.has_site_loss_rule:
        injector.expect_available(hold_seconds=3)
    else:
        injector.sleep_between(12, 14)


def return_site_with_one_intact_node(injector: Injector) -> None:
    """That node lags, and is suspect at level `received`. It counts as lost only until it has caught up."""
    remote_nodes = get_site_nodes(get_other_site(NODE_SITES[injector.primary]))
    intact_node, *wiped_nodes = injector.generator.sample(remote_nodes, len(remote_nodes))
    injector.kill_targets(intact_node)
    injector.cluster.write_log(injector.generator.choice([20, MISSING_MEGABYTES]))
    injector.kill_targets(*wiped_nodes)
    injector.wipe_targets(*wiped_nodes)
    cap_site_link(injector)
    for node in remote_nodes:
        injector.revert_fault("start", node)
    injector.sleep_between(13, 15)

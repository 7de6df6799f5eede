"""Runbooks that are repeated, raced or followed in a bad order. Each starts on a healthy cluster."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from . import damage
from .control_plane_scenarios import ETCD_MEMBERS
from .failure_scenarios import choose_node, get_other_site, wipe_site
from .injector import Injector
from .mistake_scenarios import expect_refused_directories
from .rules import NODE_SITES, NODES, RULES, get_site_nodes

RETRY_TIMEOUT_SECONDS = 30


def run_refused_command(injector: Injector, *arguments: str) -> None:
    injector.record_probe("refused_command", not injector.run_admin_command(*arguments), " ".join(arguments))


def repeat_until_success(injector: Injector, *arguments: str) -> None:
    """For a command that needs processes which have only just started."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while not (has_succeeded := injector.run_admin_command(*arguments)) and time.monotonic() < deadline:
        time.sleep(1)
    injector.record_probe("admin_command", has_succeeded, " ".join(arguments))


def choose_remote_holder(injector: Injector) -> tuple[str, list[str]]:
    """Pauses all remote standbys but one. Returns that one, and the paused ones."""
    remote_nodes = get_site_nodes(get_other_site(NODE_SITES[injector.primary]))
    holder, *stale_nodes = injector.generator.sample(remote_nodes, len(remote_nodes))
    injector.pause_targets(*stale_nodes)
    injector.sleep_between(0.1, injector.generator.choice([0.5, 3]))
    return holder, stale_nodes


def send_invalid_commands(injector: Injector) -> None:
    """Each is refused on a healthy cluster, and again during a failover."""
    for _ in range(2):
        for command in (["init"], ["member", "add", injector.choose_standby()],
                        ["rule", "set", "ANY 6 OF standbys"], ["rule", "set", "ANY 1 OF site(rd)"],
                        ["switchover", "--to", "monitor1"], ["node", "--name", injector.choose_standby()],
                        ["settings", "set", "storage.payload_retention=1s"]):
            run_refused_command(injector, *command)
        injector.kill_targets(injector.primary)


def race_operator_commands(injector: Injector) -> None:
    """Several operators send contradictory commands, each twice, while a process crashes."""
    generator = injector.generator
    commands = 2 * [*(["switchover", "--to", node] for node in generator.sample(sorted(NODES), 2)),
                    *(["rule", "set", rule.text] for rule in generator.sample(RULES, 2))]
    with ThreadPoolExecutor(len(commands)) as executor:
        for command in generator.sample(commands, len(commands)):
            executor.submit(injector.run_admin_command, *command)
            injector.sleep_between(0, 0.05)
        injector.kill_targets(generator.choice([injector.primary, *injector.layout.get_monitor_sites()]))
        injector.sleep_between(0, 2)
        injector.revert_faults()
        injector.expect_available()


def force_needless_promotion(injector: Injector) -> None:
    """The promoted node lags, but every other node answers, so no write may be lost."""
    node = injector.choose_standby()
    injector.pause_targets(node)
    injector.sleep_between(0.5, 3)
    injector.revert_faults()
    injector.run_admin_command("promote", "--to", node, "--accept-data-loss")


def remove_remote_holder(injector: Injector) -> None:
    """The only remote holder of the last writes is removed, and then the primary's site is destroyed."""
    site = NODE_SITES[injector.primary]
    holder, _ = choose_remote_holder(injector)
    if injector.generator.random() < 0.5:
        injector.revert_faults()
    is_removed = injector.run_admin_command("member", "remove", holder)
    wipe_site(injector, site)
    injector.revert_faults()
    if is_removed:
        injector.expect_available()
    status = injector.cluster.command_line.get_status()
    if is_removed or (status is not None and all(node["name"] != holder for node in status["nodes"])):
        repeat_until_success(injector, "member", "add", holder)


def rebuild_etcd_record(injector: Injector) -> None:
    """etcd loses its data. The operator tries `init`, then `store rebuild` too early, and then twice."""
    injector.kill_targets("etcd")
    injector.wipe_targets("etcd")
    injector.revert_fault("start", "etcd")
    run_refused_command(injector, "init")
    injector.kill_targets(choose_node(injector))
    run_refused_command(injector, "store", "rebuild")
    injector.revert_faults()
    if injector.has_rebooted_node:
        injector.run_admin_command("attest")
    repeat_until_success(injector, "store", "rebuild")
    injector.run_admin_command("store", "rebuild")


def restore_etcd_snapshot(injector: Injector) -> None:
    """etcd goes back by an epoch, and the monitors restart, so only the nodes can notice."""
    directories = [injector.cluster.directory / member for member in ETCD_MEMBERS]
    injector.kill_targets("etcd")
    for directory in directories:
        damage.copy_directory(directory, directory.with_suffix(".old"))
    injector.restore_health()
    injector.kill_targets(injector.primary)
    injector.restore_health()
    injector.kill_targets("etcd", "monitors", choose_node(injector))
    for directory in directories:
        damage.restore_as_copy(directory.with_suffix(".old"), directory)
    injector.record_fault("restore an old copy of every etcd member")
    injector.revert_faults()
    injector.sleep_between(3, 7)
    injector.kill_targets("monitors")
    rebuild_etcd_record(injector)


def seed_node_from_peer(injector: Injector) -> None:
    """The operator replaces a lost disk with a copy of another node's directory."""
    source, node = injector.generator.sample(sorted(NODES - {injector.primary}), 2)
    injector.kill_targets(source, node)
    injector.wipe_targets(node)
    damage.copy_directory(*map(injector.cluster.get_data_directory, (source, node)))
    injector.record_fault(f"copy the directory of {source} to {node}")
    injector.revert_fault("start", source)
    expect_refused_directories(injector, node)
    injector.wipe_targets(node)


def delete_files_of_remote_holder(injector: Injector) -> None:
    """The operator frees space on the only remote holder. It must not vouch for the log that it lost."""
    holder, stale_nodes = choose_remote_holder(injector)
    injector.pause_targets(*get_site_nodes(NODE_SITES[injector.primary]))
    injector.kill_targets(holder)
    directory = injector.cluster.get_data_directory(holder)
    paths = injector.generator.choice([
        [directory / "state"], [directory / "log"], [directory / "store"],
        [directory / "log", directory / "store"], sorted(directory.glob("log/*.log"))[-2:]])
    for path in paths:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    injector.record_fault(f"delete {' '.join(map(str, paths))}")
    injector.cluster.try_command("start", holder)
    for node in stale_nodes:
        injector.revert_fault("resume", node)
    injector.sleep_between(7, 12)
    status = injector.cluster.command_line.get_status()
    if status is None or not any(node["name"] == holder and node["reachable"] for node in status["nodes"]):
        # docs/runbooks.md: an empty disk is always safe.
        injector.wipe_targets(holder)


def stop_nodes_while_permitted(injector: Injector) -> None:
    """Writes must continue without the standbys that `member can-stop` approves, however fast it is asked."""
    standbys = sorted(NODES - {injector.primary})
    for node in injector.generator.sample(standbys, len(standbys)):
        if injector.run_admin_command("member", "can-stop", node):
            injector.kill_targets(node)
    injector.expect_available()

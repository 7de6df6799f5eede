"""Scenarios with operator commands, alone and overlapping with failures."""

from concurrent.futures import ThreadPoolExecutor

from .failure_scenarios import CUT_OPTIONS, choose_node, hold_node_failures, wipe_site
from .injector import Injector
from .local_cluster import ACK_LEVELS, CONTROL_PROCESSES
from .rules import NODES, RULES, get_site_nodes

MIXED_STEP_COUNT = 14


def run_required_command(injector: Injector, *arguments: str) -> bool:
    """Runs a command that must succeed on a healthy cluster."""
    has_succeeded = injector.run_admin_command(*arguments)
    injector.record_probe("admin_command", has_succeeded, " ".join(arguments))
    return has_succeeded


def switch_primary(injector: Injector) -> None:
    run_required_command(injector, "switchover", "--to", injector.choose_standby())


def change_rule(injector: Injector) -> None:
    rule = injector.generator.choice([rule for rule in RULES + RULES[:1] if rule != injector.layout.rule])
    run_required_command(injector, "rule", "set", rule.text)
    injector.restore_health()
    injector.record_probe("admin_command", injector.layout.rule == rule, f"the rule is not {rule.text!r}")


def change_ack_level(injector: Injector) -> None:
    level = injector.generator.choice(ACK_LEVELS)
    run_required_command(injector, "member", "set", choose_node(injector), "--ack", level)


def remove_and_add_member(injector: Injector) -> None:
    """The primary restarts while the node is not a member. The node returns with or without its data."""
    nodes = [node for node in get_site_nodes("main") if node != injector.primary]
    node = injector.generator.choice(nodes)
    if not run_required_command(injector, "member", "remove", node):
        return
    if injector.generator.random() < 0.5:
        injector.kill_targets(node)
        injector.wipe_targets(node)
    injector.kill_targets(injector.primary)
    injector.revert_faults()
    injector.expect_available()
    run_required_command(injector, "member", "add", node)


def fail_over_with_replay_backlog(injector: Injector) -> None:
    nodes = injector.generator.sample(sorted(NODES - {injector.primary}), 3)
    for node in nodes:
        run_required_command(injector, "replay", "pause", "--node", node)
    injector.sleep_between(1, 4)
    injector.kill_targets(injector.primary)
    injector.sleep_between(0, 4)
    for node in nodes:
        injector.run_admin_command("replay", "resume", "--node", node)
    hold_node_failures(injector, injector.primary)


def apply_random_step(injector: Injector, executor: ThreadPoolExecutor) -> None:
    choose = injector.generator.choice
    process = choose(sorted(NODES) * 2 + CONTROL_PROCESSES + [injector.primary] * 4)
    source, destination = choose([injector.generator.sample(injector.layout.get_sites(), 2),
                                  [choose(get_site_nodes("main")), choose(get_site_nodes("dr"))]])
    admin_command = choose([["switchover", "--to", choose(sorted(NODES))],
                            ["rule", "set", choose(RULES).text],
                            ["member", "set", choose(sorted(NODES)), "--ack", choose(ACK_LEVELS)]])
    match choose(["process", "process", "link", "admin", "admin", "revert", "revert", "revert"]):
        case "process" if not injector.is_faulted(process):
            choose([injector.kill_targets, injector.pause_targets])(process)
        case "link":
            injector.degrade_link(source, destination, *choose([*CUT_OPTIONS, ["--loss-percent", "10"]]))
        case "admin":
            executor.submit(injector.run_admin_command, *admin_command)
        case _:
            injector.revert_random_fault()


def mix_random_faults(injector: Injector) -> None:
    """Overlaps kills, pauses, cuts and operator commands, which may fail. Nothing is destroyed."""
    with ThreadPoolExecutor() as executor:
        for _ in range(MIXED_STEP_COUNT):
            apply_random_step(injector, executor)
            injector.sleep_between(0, injector.generator.choice([0.05, 0.5, 3]))
        injector.revert_faults()


def destroy_site_during_operator_command(injector: Injector) -> None:
    command = injector.generator.choice([["switchover", "--to", injector.choose_standby()],
                                         ["rule", "set", injector.generator.choice(RULES).text]])
    injector.degrade_link("main", "dr", "--rtt-ms", "100")
    with ThreadPoolExecutor() as executor:
        executor.submit(injector.run_admin_command, *command)
        injector.sleep_between(0, 1)
        wipe_site(injector, injector.generator.choice(["main", "dr"]))
        injector.sleep_between(0, 6)
        injector.revert_faults()

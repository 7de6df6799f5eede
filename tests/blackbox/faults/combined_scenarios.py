"""Several faults of the control plane at once. Each scenario starts on a healthy cluster.

One monitor always reaches every node and a majority of etcd, so promise 5 applies.
"""

from .control_plane_scenarios import ETCD_MEMBERS, activate_monitor, stop_nodes
from .failure_scenarios import CUT_OPTIONS, hold_node_failures
from .injector import Injector


def shuffle_monitors(injector: Injector) -> list[str]:
    monitors = list(injector.layout.get_monitor_sites())
    return injector.generator.sample(monitors, len(monitors))


def fail_primary(injector: Injector) -> None:
    injector.wait_for_status(lambda status: bool(status["primary"]), timeout_seconds=10)
    stop_nodes(injector, injector.primary)
    hold_node_failures(injector, injector.primary)


def impair_monitor(injector: Injector, monitor: str) -> None:
    generator = injector.generator
    match generator.choice(["hung", "stalling", "etcd", "nodes", "one node"]):
        case "hung":
            injector.pause_targets(monitor)
        case "stalling":
            injector.repeat_pauses(monitor, *generator.choice([(900, 1000), (2500, 3000)]))
        case "one node":
            node = "main2" if injector.layout.get_monitor_sites()[monitor] == "dr" else "dr1"
            injector.degrade_link(monitor, node, *generator.choice(CUT_OPTIONS))
        case target:
            injector.degrade_link(*generator.sample([monitor, target], 2), *generator.choice(CUT_OPTIONS))


def impair_two_monitors_and_etcd(injector: Injector) -> None:
    """The active monitor, another one and etcd are each impaired in a random way when the primary fails."""
    monitors = shuffle_monitors(injector)[:2]
    activate_monitor(injector, monitors[0])
    for monitor in monitors:
        impair_monitor(injector, monitor)
    member = injector.generator.choice(ETCD_MEMBERS)
    match injector.generator.choice(["slow", "hung", "stalling", "cut"]):
        case "slow":
            injector.raise_round_trip("etcd", "etcd", 200)
        case "hung":
            injector.pause_targets(member)
        case "stalling":
            injector.repeat_pauses(member, 1500, 2000)
        case _:
            injector.degrade_link(member, "etcd", *injector.generator.choice(CUT_OPTIONS))
    injector.sleep_between(0, 6)
    fail_primary(injector)


def resume_monitor_in_old_recovery(injector: Injector) -> None:
    """A monitor hangs in the middle of a failover, and continues it two epochs later, as the only monitor."""
    monitor, *other_monitors = shuffle_monitors(injector)
    activate_monitor(injector, monitor)
    injector.raise_round_trip(monitor, "nodes", 100)
    injector.kill_targets(injector.primary)
    injector.sleep_between(0, 0.5)
    injector.pause_targets(monitor)
    for _ in range(2):
        injector.revert_fault("start", injector.primary)
        injector.expect_available()
        injector.wait_for_status(lambda status: bool(status["writable"]))
        injector.kill_targets(injector.primary)
    injector.kill_targets(*other_monitors)
    injector.revert_fault("resume", monitor)
    injector.revert_fault("start", injector.primary)
    injector.expect_available()


def fail_over_among_stalling_processes(injector: Injector) -> None:
    """Two standbys, a monitor and an etcd member each run for only a part of every period."""
    generator = injector.generator
    for process in dict.fromkeys([injector.choose_standby(), injector.choose_standby(),
                                  shuffle_monitors(injector)[0], generator.choice(ETCD_MEMBERS)]):
        injector.repeat_pauses(process, *generator.choice([(300, 500), (900, 1300), (2000, 2700)]))
    injector.sleep_between(0, 4)
    fail_primary(injector)


def pause_every_monitor(injector: Injector) -> None:
    """Each monitor runs for most of the time, but never for a whole `failure_timeout`."""
    for monitor in shuffle_monitors(injector):
        injector.repeat_pauses(monitor, 700, 4000)
        injector.sleep_between(0, 1)
    injector.sleep_between(4, 7)
    fail_primary(injector)

"""Disks, processes and links that are slow but not dead. Each scenario starts on a healthy cluster."""

import time
from datetime import datetime
from itertools import takewhile

from ..command_line import Status
from .failure_scenarios import CUT_OPTIONS, choose_node, get_other_site, wipe_site
from .injector import Injector
from .rules import NODE_SITES, NODES, get_site_nodes

SLOW_DISK_OPTIONS = [["--delay-ms", "20"], ["--delay-ms", "200"],
                     ["--stall-ms", "2000", "--every-ms", "10000"],
                     ["--stall-ms", "6000", "--every-ms", "6500"]]
# Each is the duration and the period, in milliseconds.
PAUSE_SCHEDULES = [(300, 1000), (4000, 5000)]
MINIMUM_STREAM_MBIT = 20
# docs/slow-primary.md: a successor that is slow within this time stays for 10 minutes.
SUCCESSOR_HEALTHY_SECONDS = 4
STATUS_AGE_MARGIN_SECONDS = 1


def count_slow_replacements(injector: Injector) -> int:
    """Returns how many of the last epochs in a row replaced a slow primary."""
    epochs = reversed(injector.cluster.command_line.get_epochs())
    return len(list(takewhile(lambda epoch: " was slow: " in epoch["cause"], epochs)))


def wait_for_healthy_successor(injector: Injector) -> None:
    """If the primary replaced a slow one, waits until the backoff of 10 minutes no longer applies to it."""
    if count_slow_replacements(injector) == 0:
        return
    last_epoch = injector.cluster.command_line.get_epochs()[-1]
    # The successor counts as healthy since the start of its epoch, unless a status shows otherwise.
    healthy_start_times = {last_epoch["epoch"]: datetime.fromisoformat(last_epoch["time"]).timestamp()}

    def has_been_healthy(status: Status) -> bool:
        if not status["writable"] or status["slow_primary"]:
            healthy_start_times.clear()
            return False
        now = time.time()
        start_time = healthy_start_times.setdefault(status["epoch"], now + STATUS_AGE_MARGIN_SECONDS)
        return now - start_time >= SUCCESSOR_HEALTHY_SECONDS

    injector.wait_for_status(has_been_healthy)


def compute_backoff_seconds(injector: Injector) -> float:
    """docs/slow-primary.md: after four replacements in a row, the next waits 30 s, and then fourfold."""
    replacement_count = count_slow_replacements(injector)
    return 0 if replacement_count < 4 else 30 * 4.0 ** (replacement_count - 4)


def expect_handover(injector: Injector, start_time: float) -> None:
    """The primary has been slow since `start_time`. It must be replaced if the rule can do without it."""
    slow_nodes = frozenset([injector.primary])
    if injector.layout.rule.has_commit_set(NODES - slow_nodes):
        injector.expect_new_primary(start_time, compute_backoff_seconds(injector))
    injector.expect_available(injector.generator.uniform(1, 4))


def slow_primary_disk(injector: Injector) -> None:
    wait_for_healthy_successor(injector)
    start_time = time.monotonic()
    injector.slow_disks(injector.primary, *injector.generator.choice(SLOW_DISK_OPTIONS))
    expect_handover(injector, start_time)


def pause_primary_repeatedly(injector: Injector) -> None:
    wait_for_healthy_successor(injector)
    start_time = time.monotonic()
    injector.repeat_pauses(injector.primary, *injector.generator.choice(PAUSE_SCHEDULES))
    expect_handover(injector, start_time)


def hang_disk(injector: Injector) -> None:
    """The node may then crash with the writes that never returned."""
    node = choose_node(injector)
    injector.slow_disks(node, "--hang", *injector.generator.choice([[], ["--reads"]]))
    injector.expect_available(injector.generator.uniform(1, 4))
    if injector.generator.random() < 0.5:
        injector.kill_targets(node)


def destroy_site_during_handover(injector: Injector) -> None:
    """Remote flushes are slow too, so an acknowledgement that precedes its flush loses a write."""
    site = NODE_SITES[injector.primary]
    injector.slow_disks(injector.primary, *injector.generator.choice(SLOW_DISK_OPTIONS))
    remote_node = injector.generator.choice(get_site_nodes(get_other_site(site)))
    injector.slow_disks(remote_node, *injector.generator.choice(SLOW_DISK_OPTIONS))
    injector.sleep_between(1, 7)
    wipe_site(injector, site)
    injector.sleep_between(1, 5)


def slow_every_candidate(injector: Injector) -> None:
    """No other primary would do better, so none may be promoted."""
    remote_site = get_other_site(NODE_SITES[injector.primary])
    start_time = time.monotonic()
    match injector.generator.choice(["disks", "remote disks", "remote pauses", "link"]):
        case "disks":
            injector.slow_disks("nodes", *injector.generator.choice(SLOW_DISK_OPTIONS[:3]))
        case "remote disks":
            injector.slow_disks(remote_site, *injector.generator.choice(SLOW_DISK_OPTIONS[:3]))
        case "remote pauses":
            injector.repeat_pauses(remote_site, *PAUSE_SCHEDULES[0])
        case _:
            injector.degrade_link("main", "dr", "--jitter-ms", "50",
                                  "--bandwidth-mbit", scale_stream_rate(injector, 0.9))
    injector.sleep_between(8, 14)
    injector.record_interval("same_epoch", start_time)


def scale_stream_rate(injector: Injector, stream_count: float) -> str:
    """Returns the Mbit/s of that many copies of the log, outside bursts."""
    stream_mbit = max(MINIMUM_STREAM_MBIT, injector.load.get_log_bytes_per_second() * 8 / 1e6)
    return f"{stream_count * stream_mbit:.1f}"


def cap_random_paths(injector: Injector) -> None:
    """Each cap leaves room for the load, but only through other flows or through forwarding."""
    remote_site = get_other_site(NODE_SITES[injector.primary])
    caps = [
        ["main", "dr", "--bandwidth-mbit", scale_stream_rate(injector, 1.15)],
        [injector.primary, remote_site, "--bandwidth-mbit", scale_stream_rate(injector, 0.05)],
        ["main", "dr", "--flow-mbit", scale_stream_rate(injector, 0.375)],
        ["main", "dr", "--flow-mbit", scale_stream_rate(injector, 0.06), "--flow-one-in", "4",
         "--flow-offset", str(injector.generator.randrange(4))],
    ]
    if injector.layout.has_intra_site_links:
        caps.append([injector.primary, "all", "--egress-mbit", scale_stream_rate(injector, 2.55)])
    injector.degrade_link(*injector.generator.choice(caps),
                          "--jitter-ms", injector.generator.choice(["0", "0", "2", "20"]))


def fail_nodes_under_cap(injector: Injector) -> None:
    """Any of them may be forwarding the log to another node."""
    cap_random_paths(injector)
    injector.expect_available(hold_seconds=2)
    for node in (injector.choose_standby(), injector.choose_standby(), choose_node(injector)):
        verb, revert_verb = injector.generator.choice([("kill", "start"), ("pause", "resume")])
        (injector.kill_targets if verb == "kill" else injector.pause_targets)(node)
        injector.sleep_between(0.1, 2)
        injector.revert_fault(revert_verb, node)
        injector.sleep_between(0, 2)


def destroy_site_under_cap(injector: Injector) -> None:
    """Frames are on their way through forwarders and reorder buffers when their origin vanishes."""
    cap_random_paths(injector)
    injector.expect_available(injector.generator.uniform(1, 4))
    wipe_site(injector, NODE_SITES[injector.primary])
    injector.sleep_between(0, 4)


def cut_random_node_links(injector: Injector) -> None:
    """The nodes are partly connected, while the monitors reach them all."""
    cap_random_paths(injector)
    for _ in range(injector.generator.randint(2, 6)):
        source = choose_node(injector)
        destination = injector.generator.choice([
            node for node in sorted(NODES - {source})
            if injector.layout.has_intra_site_links or NODE_SITES[node] != NODE_SITES[source]])
        injector.degrade_link(source, destination, *injector.generator.choice(CUT_OPTIONS))
        injector.sleep_between(0, 3)
    injector.kill_targets(injector.primary)
    injector.sleep_between(0, 6)

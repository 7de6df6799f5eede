"""The faults that failure_gaps.py measures, with their targets."""

import math
from dataclasses import dataclass, replace

INTRA_SITE_LINKS = "--intra-site-links"
SLOW_DISKS = "--slow-disks"
# The step that waits until confirmations have stopped and then resumed.
WAIT_FOR_FAILOVER = "wait-for-failover"


@dataclass(frozen=True)
class Row:
    """`fault` has the syntax of measure.py, without --dir and --config. {primary}, {monitor} and {leader} are
    the primary, the active monitor and etcd's leader when the step runs, and {standby} is a standby of the
    site main. {silence} is a silent power loss, or a pause in a release that cannot emulate one.
    """

    name: str
    fault: str = ""
    up_options: str = ""
    max_gap_ms: float = math.inf
    max_wait_ms: float = math.inf
    max_p99_ms: float = math.inf
    epoch_count: int = 1  # The expected number of new epochs.
    seconds: float = 3  # The load after the first step of the fault.
    link: str = ""  # The arguments of a `cluster link` before the load.
    max_rate: float = math.inf
    has_gateway_target: bool = False  # No client sees an error, and none waits much longer than the gap.
    is_during_backlog: bool = False  # Only the gaps after WAIT_FOR_FAILOVER count.


def list_primary_rows() -> list[Row]:
    silent = Row("", max_gap_ms=400, max_wait_ms=1000, has_gateway_target=True)
    return [
        replace(silent, name="primary-pause", fault="cluster pause main1"),
        replace(silent, name="primary-power", fault="cluster power-loss --silent main1"),
        replace(silent, name="primary-drop", fault="cluster isolate main1", up_options=INTRA_SITE_LINKS),
        Row("primary-twice", f"cluster {{silence}} main1 && {WAIT_FOR_FAILOVER} && sleep 1.5 &&"
                             " cluster {silence} {primary}",
            max_gap_ms=400, max_wait_ms=1000, epoch_count=2, seconds=5),
        Row("partial-disk", "cluster disk main1 --hang", SLOW_DISKS, 1000),
        Row("partial-send", "cluster link main1 nodes --one-way", INTRA_SITE_LINKS, 1000),
        Row("partial-send-all", "cluster link main1 all --one-way", INTRA_SITE_LINKS, 1000),
        Row("partial-receive", "cluster link nodes main1 --one-way", INTRA_SITE_LINKS, 1000),
        Row("partial-receive-all", "cluster link all main1 --one-way", INTRA_SITE_LINKS, 1000),
        Row("with-local-local", "cluster {silence} main1 main2 main3", max_gap_ms=500),
        Row("with-local-remote", "cluster {silence} main1 main2 dr1", max_gap_ms=500),
        Row("with-monitor-etcd", "cluster {silence} main1 {monitor} {leader}", max_gap_ms=1000)]


def list_standby_rows(location: str, node: str) -> list[Row]:
    faults = {"crash": (f"kill {node}", ""), "pause": (f"pause {node}", ""),
              "power": (f"power-loss --silent {node}", ""), "drop": (f"isolate {node}", INTRA_SITE_LINKS),
              "disk": (f"disk {node} --hang", SLOW_DISKS),
              "send": (f"link {node} all --one-way", INTRA_SITE_LINKS),
              "receive": (f"link all {node} --one-way", INTRA_SITE_LINKS)}
    backlog_fault = f"cluster {{silence}} main1 && {WAIT_FOR_FAILOVER} && cluster pause {node}"
    return [*(Row(f"{location}-{name}", f"cluster {fault}", up_options, 50, epoch_count=0, seconds=2)
              for name, (fault, up_options) in faults.items()),
            Row(f"{location}-backlog", backlog_fault, max_gap_ms=50, is_during_backlog=True)]


def make_site_loss_row(site: str, timeout_seconds: int) -> Row:
    return Row(f"site-{site}-{timeout_seconds}s", f"cluster {{silence}} {site}",
               f"--site-loss-rule 'ANY 1 OF standbys' --set timeouts.site_loss_timeout={timeout_seconds}s",
               1000 * timeout_seconds + 100, seconds=timeout_seconds + 2)


ROWS = [
    Row("none", epoch_count=0, seconds=2),
    *list_primary_rows(),
    *list_standby_rows("local", "{standby}"),
    *list_standby_rows("remote", "dr1"),
    Row("three-sites", "cluster {silence} main", "--sites main=2,dr=2,east=2 --no-witness", 1000),
    make_site_loss_row("main", 1), make_site_loss_row("dr", 1), make_site_loss_row("main", 3),
    Row("large-packets", "cluster link main1 all --max-packet-bytes 1448", INTRA_SITE_LINKS, 10_000,
        seconds=10),
    Row("path-20", link="main1 dr --bandwidth-mbit 20", max_p99_ms=10, epoch_count=0, seconds=9,
        max_rate=40_000),
    Row("change-crash", "cluster kill main1", seconds=2, has_gateway_target=True),
    Row("change-switchover", "switchover --to main2", seconds=2, has_gateway_target=True),
    Row("change-rule", "rule set 'ANY 3 OF standbys AND ANY 1 OF remote'", seconds=2,
        has_gateway_target=True)]
